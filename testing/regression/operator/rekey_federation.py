"""Extends the operator's federation with the commands that replace keys."""

import re

from operator_federation import Federation, describe_result, map_parallel

from harness.scenario import log_message


class RekeyFederation(Federation):
    def rekey_nodes(self, *node_ids):
        """Runs `enrol rekey` on each node, and returns the requests' paths."""

        def rekey_node(node_id):
            output = self.run_checked("enrol", "rekey", self.get_node_directory(node_id))
            return re.search(r"Send (\S+) to", output)[1]

        return map_parallel(rekey_node, node_ids)

    def delete_old_keys(self, *node_ids):
        for node_id in node_ids:
            (self.get_node_directory(node_id) / "signing.key").unlink()

    def rotate_root_key(self, *options):
        """Publishes a roster under a new root key, and returns that public key."""
        new_key = self.work_directory / f"root-{self.roster_count}.key"
        public_key = re.search("[0-9a-f]{64}", self.run_checked("roster", "keygen", new_key))[0]
        self.change_roster("--new-root-key", new_key, *options)
        self.root_key = new_key
        return public_key

    def pin_root_key(self, public_key, *node_ids):
        for node_id in node_ids:
            config = re.sub("[0-9a-f]{64}", public_key, self.read_config(node_id), count=1)
            (self.get_node_directory(node_id) / "node.toml").write_text(config)

    def log_command(self, *arguments):
        result = self.run_command(*arguments)
        log_message(*arguments[:2], describe_result(result))
        return result

    def list_latest_sites(self):
        return sorted(each["site"] for each in (self.fetch_version() or {}).get("contributions", []))
