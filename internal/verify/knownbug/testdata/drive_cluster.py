"""Sets up servers with several drives through `init --drives` and `join --drives`, as docs/operations.md describes."""
from operator_cluster import Cluster, Node


class DriveCluster(Cluster):
    def get_server_directory(self, server_index):
        return self.directory / f"server-{server_index}"

    def get_config_directory(self, server_index):
        return self.get_server_directory(server_index) / "etc"

    def list_drives(self, server_index):
        return [node for node in self.nodes if node.server_index == server_index]

    def add_drive(self, server_index):
        drive_index = len(self.list_drives(server_index))
        node = Node(self, len(self.nodes))
        node.server_index = server_index
        node.address = f"{self.subnet}.{server_index + 1}:{self.port + drive_index}"
        node.data_directory = self.get_server_directory(server_index) / f"disk{drive_index}"
        node.data_directory.mkdir(parents=True)
        node.config_directory = self.get_config_directory(server_index) / "drives" / node.data_directory.relative_to("/")
        node.marker_directory = self.get_server_directory(server_index) / "cache"
        self.nodes.append(node)
        return node

    def get_server_flags(self, server_index, uses_engine_directory):
        drives = self.list_drives(server_index)
        engine_flags = ["--engine-directory", self.get_server_directory(server_index) / "nvme"] if uses_engine_directory else []
        return ["--config-directory", self.get_config_directory(server_index), "--listen-address", drives[0].address,
                "--drives", ",".join(str(node.data_directory) for node in drives), *engine_flags]

    def join_server(self, server_index, uses_engine_directory=False, is_checked=True):
        return self.run_command("join", *self.get_server_flags(server_index, uses_engine_directory), input_text=self.token, is_checked=is_checked)

    def create_servers(self, drive_counts, uses_engine_directory=False, init_flags=()):
        for server_index, drive_count in enumerate(drive_counts):
            for _ in range(drive_count):
                self.add_drive(server_index)
        self.token = self.run_command("init", *self.get_server_flags(0, uses_engine_directory), "--nodes", sum(drive_counts), *init_flags, is_checked=True).stdout
        self.start_node(self.nodes[0])
        for server_index in range(len(drive_counts)):
            self.join_server(server_index, uses_engine_directory)
        for node in self.nodes[1:]:
            self.start_node(node)
        first_directory = self.get_config_directory(0)
        self.run_command("wait", "/", "--timeout", "90s", is_checked=True, config_directory=first_directory)
        token = self.run_command("token", "create", "--role", "admin", is_checked=True, config_directory=first_directory).stdout
        self.run_command("join", "--config-directory", self.directory / "admin", input_text=token, is_checked=True)
        self.wait_until_healthy()
