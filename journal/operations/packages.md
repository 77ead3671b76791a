# A package, an image and a chart

**Problem.** A node was installed from an archive with about ten manual steps, a JRE of the administrator's choice, and no backup schedule.
In a container, a node took its heap limit from the model alone, plus 1,028 MiB of direct memory for each of two counters.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Building the package | `dpkg-deb` on the release archive | `jpackage` has its own launcher, and a node's JVM options come from its roster. `debhelper` restarts every enabled unit, including one that its administrator stopped for a restore. |
| The class archive | Made at build time. Its name no longer depends on directories, and the launcher sorts the class path, because the JVM expands `lib/*` in the file system's order. | Making it in `postinst` runs a sample federation as root at each hospital. |
| Upgrades | Stop before unpacking, and start the same units afterwards | Restarting later leaves a JVM whose runtime files have been replaced. |
| The trust store | Generated from the installing machine by `p11-kit` | `jlink` copies the build machine's store, with any private authority. |
| Native libraries | Unpacked into the runtime | With `/tmp` mounted `noexec`, neither a site nor a replica started from the first package. |
| A hospital's last command | Shows `policy.toml` and asks | Starting at once would spend budget under limits that nobody at the hospital has read. |
| `doctor` before a start | Runs with the unit's restrictions | As a plain command it passes records in `/home`, which the service cannot see. |
| The image | Debian's essential packages and the same package | A second layout would need its own tests. |
| StatefulSets | One for each node, with `OnDelete` | One for each group mounts every replica's key in every pod. With `RollingUpdate`, separate sets all restart at once. |
| Memory | Reserve 192 MiB, reduce direct memory to what the role needs, and only then the heap | `MaxRAMPercentage` ignores direct memory, and would enlarge the small heaps. |

## Findings

- The key holder's unit mounted its directory read-only, so it could never delete `first-start`. A Secret has the same problem, which the chart's notes leave to the administrator.
- Data and backup directories already accepted `lost+found`. `enrol request`, `doctor`'s check of keys, an own trainer's records and the FHIR recipe did not. Root reads that directory, so the tests drop its capabilities.
- Wrong guess: 64 MiB of direct memory suffice for any node. They did with 4,096 values. With 4,000,000, national replicas with 8 event loops exhausted them and saved no version, because each loop keeps chunks of 8 MiB. The pod test now uses that dimension.
- Wrong guess: nodes would refuse a Secret's symbolic links and group-readable modes. They already worked. Only `doctor` missed a world-readable key behind a linked directory.

## Checks

A model ran these on Debian 12, amd64.

- `deploy/test --install` boots a system with `systemd-nspawn`, and runs 13 pods from the image with `bwrap`.
- Once, a Kubernetes 1.34 API server and controller manager, without a kubelet, admitted the chart's pods under the `restricted` policy. The budget counted 3 pods across a region's 3 StatefulSets, an upgrade replaced no pod, and an uninstall kept every claim.
- `crun` refuses this machine's hybrid control groups, so no OCI runtime has started the image. `skopeo` copies it, and `umoci` unpacks it.
- The JDK and gRPC's Netty count direct memory separately, each against the same limit. The budget has that limit once, since Netty's buffers are the large part.
- The memory limit in the tests is a file mounted over the control group's, so the JVM reads it but the kernel does not enforce it. The test compares each pod's peak resident size with it.
