# An unprivileged job that uses the mount of its node.
apiVersion: batch/v1
kind: Job
metadata:
  name: nereid-example
spec:
  template:
    spec:
      # Until the mount has started, its mount point has mode 0, and the command fails.
      restartPolicy: OnFailure
      securityContext: { runAsUser: 1000, runAsGroup: 1000 }
      containers:
        - name: stage
          image: registry.example.com/nereid:4
          command: [sh, -c, "date | nereid write /mnt/nereid/files/example.txt"]
          volumeMounts:
            # A volume of the parent also receives a mount that starts or restarts later.
            - { name: nereid, mountPath: /mnt/nereid, mountPropagation: HostToContainer }
      volumes:
        - name: nereid
          hostPath: { path: /mnt/nereid, type: Directory }
