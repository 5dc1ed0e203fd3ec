"""Runs DeviceApplication. The control removes the null check, so that no code appears to change the byte[] home."""

import http.client
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "homes/lib"))
from tally import TallyCluster

SOURCE_PATH = Path(__file__).resolve().parent / "DeviceApplication.java"


class DeviceCluster(TallyCluster):
    def __init__(self, release_directory, is_control, **options):
        super().__init__(release_directory, application_source=SOURCE_PATH, **options)
        self.control_replacements = {"Objects.requireNonNull(address);": ""} if is_control else {}

    def build_jar(self, source_name, replacements=None):
        return super().build_jar(source_name, {**self.control_replacements, **(replacements or {})})

    def deploy_fault(self, fault):
        self.run_cli("deploy", self.build_jar(SOURCE_PATH, {'FAULT = "NONE"': f'FAULT = "{fault}"'}))

    def sign_up(self, name, request_id=None, node_id=0):
        try:
            return self.call_function("signUp", {"name": name}, node_id, request_id=request_id)
        except (OSError, http.client.HTTPException) as error:
            return {"error": repr(error)}
