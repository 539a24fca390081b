# Mounts Nereid on /mnt/nereid/files of each Kubernetes node.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: nereid-mount
  namespace: kube-system
spec:
  selector:
    matchLabels: { app: nereid-mount }
  # A restart fails the open files of every job on its node, so drain the node first.
  updateStrategy: { type: OnDelete }
  template:
    metadata:
      labels: { app: nereid-mount }
    spec:
      # The mount refuses callers outside its PID namespace.
      hostPID: true
      hostNetwork: true
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      containers:
        - name: mount
          image: registry.example.com/nereid:4
          # mkdir fails on a stale mount point, which nereid mount replaces.
          command: [sh, -c, "mkdir -p -m 0 /mnt/nereid/files; exec nereid mount /mnt/nereid/files"]
          securityContext: { privileged: true }
          readinessProbe:
            exec:
              command: [findmnt, --types, fuse.nereid, /mnt/nereid/files]
          resources:
            requests: { cpu: "1", memory: 2Gi }
          volumeMounts:
            - { name: parent, mountPath: /mnt/nereid, mountPropagation: Bidirectional }
            # The mount renews the certificate in this directory.
            - { name: config, mountPath: /etc/nereid }
            - { name: page-copies, mountPath: /var/tmp }
      volumes:
        - name: parent
          hostPath: { path: /mnt/nereid, type: DirectoryOrCreate }
        - name: config
          hostPath: { path: /etc/nereid, type: Directory }
        - name: page-copies
          emptyDir: {}
