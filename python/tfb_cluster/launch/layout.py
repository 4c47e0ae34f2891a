"""The locations of the programs and of a run's working files on one host."""

from dataclasses import dataclass
from pathlib import Path

from tfb_cluster.manifest import OutputDirectory
from tfb_cluster.scenario import ProcessId, Role

CLUSTER_ID = "tfb-cluster"


@dataclass(frozen=True)
class Layout:
    program_directory: Path
    output: OutputDirectory
    disk_directory: Path
    storage: str
    suffix: str = ""  # Gives a second process with a node's name its own data directory.

    @property
    def cluster_file(self) -> Path:
        if self.suffix:
            return self.disk_directory / f"cluster{self.suffix}.toml"
        return self.output.cluster_file

    @property
    def quarantine_directory(self) -> Path:
        return self.disk_directory / "quarantine"

    @property
    def memory_directory(self) -> Path:
        """The mount point of the run's tmpfs."""
        return self.disk_directory / "memory"

    @property
    def cluster_key_file(self) -> Path:
        return self.memory_directory / "cluster.key"

    @property
    def operator_key_file(self) -> Path:
        return self.memory_directory / "operator.key"

    @property
    def plan_file(self) -> Path:
        return self.memory_directory / "plan.json"

    @property
    def start_file(self) -> Path:
        return self.memory_directory / "start" / "time"

    @property
    def trigger_file(self) -> Path:
        return self.memory_directory / "triggers"

    @property
    def backup_directory(self) -> Path:
        return self.disk_directory / "backups"

    def get_run_plan_file(self, run_id: int) -> Path:
        """The plan of the readouts of one [[run]]."""
        return self.memory_directory / f"plan_{run_id}.json"

    def get_backup_directory(self, node: ProcessId) -> Path:
        """Returns the subdirectory of `backup_directory` that a receiver uses."""
        return self.backup_directory / CLUSTER_ID / node.name

    def get_storage_directory(self, node_role: Role) -> Path:
        is_on_disk = node_role == Role.SCHEDULER or self.storage == "disk"
        return self.disk_directory if is_on_disk else self.memory_directory

    def get_data_directory(self, process: ProcessId) -> Path:
        node = process.get_node()
        return self.get_storage_directory(node.role) / (node.name + self.suffix)

    def get_log_file(self, role: Role) -> Path:
        return self.output.log_directory / f"{role}.log"
