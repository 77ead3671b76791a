package org.nareva.site.training;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.RecordsConfig;
import org.nareva.config.TrainerConfig;
import org.nareva.tensors.Safetensors;

/**
 * Builds the command line that isolates a trainer with bubblewrap. The trainer gets its own
 * network, process, user and mount namespaces, and sees only the paths listed here.
 */
public final class TrainerSandbox {
  /** Makes the kernel kill the trainer, and not the site, when memory runs out. */
  private static final List<String> LAUNCHER =
      List.of(
          "/bin/sh",
          "-c",
          "{ echo 1000 >/proc/self/oom_score_adj; } 2>/dev/null; exec \"$@\"",
          "trainer");

  /** A tmpfs takes memory that the kernel does not attribute to the trainer. */
  private static final String TMPFS_SIZE = Long.toString(1L << 30);

  private static final int FILE_TYPE_MASK = 0xf000;
  private static final int CHARACTER_DEVICE = 0x2000;

  private static final List<String> ISOLATION_OPTIONS =
      List.of(
          "--unshare-all",
          "--unshare-user",
          "--disable-userns",
          "--cap-drop",
          "ALL",
          "--new-session",
          "--die-with-parent",
          "--proc",
          "/proc",
          // Root can change the host's kernel settings without any capability.
          "--remount-ro",
          "/proc",
          "--dev",
          "/dev",
          "--size",
          TMPFS_SIZE,
          "--tmpfs",
          "/dev/shm",
          "--size",
          TMPFS_SIZE,
          "--tmpfs",
          "/tmp");

  private static final List<String> SYSTEM_PATHS =
      List.of(
          "/usr",
          "/bin",
          "/sbin",
          "/lib",
          "/lib64",
          "/etc/alternatives",
          "/etc/ld.so.cache",
          "/etc/passwd",
          "/etc/group",
          "/sys/devices/system/cpu");

  private final TrainerConfig config;
  private final long scratchSize;
  private final List<String> prefix = new ArrayList<>(LAUNCHER);

  /** Throws {@link ConfigException} if bubblewrap is missing or a path would expose the node. */
  TrainerSandbox(NodeConfig node, TrainerConfig config, Optional<Path> snapshotDirectory)
      throws IOException {
    this.config = config;
    scratchSize =
        ((long) config.scratchMebibytes() << 20)
            + Safetensors.computeMaxSize(node.getRoster().getSettings().dimension(), Double.BYTES);
    if (!Files.isDirectory(config.directory())) {
      throw new ConfigException("trainer.directory " + config.directory() + " is not a directory");
    }
    if (config.sandbox() == TrainerConfig.Sandbox.NONE) {
      return;
    }
    Path program =
        findBubblewrap()
            .orElseThrow(
                () ->
                    new ConfigException(
                        "the trainer's sandbox needs bwrap on PATH; install the package bubblewrap, 0.8 or later"));
    prefix.add(program.toString());
    prefix.addAll(ISOLATION_OPTIONS);
    for (Path path : listReadablePaths(node, config, snapshotDirectory.isPresent())) {
      requireSeparate(path, node);
      prefix.addAll(List.of("--ro-bind", path.toString(), path.toString()));
    }
    snapshotDirectory.ifPresent(
        path -> prefix.addAll(List.of("--ro-bind", path.toString(), path.toString())));
    for (Path device : config.devices()) {
      requireCharacterDevice(device);
      prefix.addAll(List.of("--dev-bind", device.toString(), device.toString()));
    }
    if (!config.devices().isEmpty()) {
      prefix.addAll(List.of("--ro-bind-try", "/sys", "/sys")); // Drivers find their devices there.
    }
  }

  /** A file, a directory or a disk would be writable, and could hold the site's keys. */
  private static void requireCharacterDevice(Path path) throws IOException {
    if (!Files.exists(path)
        || ((int) Files.getAttribute(path, "unix:mode") & FILE_TYPE_MASK) != CHARACTER_DEVICE) {
      throw new ConfigException(
          "trainer.devices names "
              + path
              + ", which is not a character device such as /dev/nvidia0");
    }
  }

  /** Throws if a snapshot of the site's records would give the sandbox the node's keys or data. */
  static void requireSeparateRecords(NodeConfig node, TrainerConfig config) throws IOException {
    if (config.sandbox() != TrainerConfig.Sandbox.NONE
        && node.getRecords() instanceof RecordsConfig.Csv(Path path)
        && Files.exists(path)) {
      requireSeparate(path, node);
    }
  }

  public static Optional<Path> findBubblewrap() {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(directory -> Path.of(directory, "bwrap"))
        .filter(path -> path.isAbsolute() && Files.isExecutable(path))
        .findFirst();
  }

  /**
   * Returns the command line of one run. It can write to the run's scratch directory, /tmp and
   * /dev/shm, which are all in memory, so a full disk cannot make it fail.
   */
  List<String> createCommand(RunDirectory run, List<String> command) {
    String model = run.getModelFile().toString();
    String scratch = run.getScratchDirectory().toString();
    return createCommand(
        List.of(
            "--ro-bind", model, model, "--size", Long.toString(scratchSize), "--tmpfs", scratch),
        command);
  }

  /** Returns the command line of a sandbox that has no run's files. */
  List<String> createProbeCommand(List<String> command) {
    return createCommand(List.of(), command);
  }

  private List<String> createCommand(List<String> mountOptions, List<String> innerCommand) {
    List<String> command = new ArrayList<>(prefix);
    if (config.sandbox() == TrainerConfig.Sandbox.BUBBLEWRAP) {
      command.addAll(mountOptions);
      // Both are tmpfs mounts, to which bubblewrap can give no size.
      command.addAll(List.of("--remount-ro", "/dev", "--remount-ro", "/"));
      command.addAll(List.of("--chdir", config.directory().toString(), "--"));
    }
    command.addAll(innerCommand);
    return command;
  }

  private static List<Path> listReadablePaths(
      NodeConfig node, TrainerConfig config, boolean hasSnapshot) {
    List<Path> paths = new ArrayList<>();
    SYSTEM_PATHS.stream().map(Path::of).filter(Files::exists).forEach(paths::add);
    paths.add(config.directory());
    paths.addAll(config.readPaths());
    if (!hasSnapshot && node.getRecords() instanceof RecordsConfig.Csv(Path path)) {
      paths.add(path);
    }
    // A path below another is already visible, and may be a link that cannot be a mount point.
    return paths.stream()
        .distinct()
        .filter(
            path ->
                paths.stream()
                    .noneMatch(
                        other ->
                            !other.equals(path) && path.startsWith(other) && isInside(path, other)))
        .toList();
  }

  private static boolean isInside(Path path, Path directory) {
    try {
      return path.toRealPath().startsWith(directory.toRealPath());
    } catch (IOException _) {
      return false; // Reported by requireSeparate.
    }
  }

  private static void requireSeparate(Path path, NodeConfig node) throws IOException {
    Path shown = path.toRealPath();
    Path data = node.getDataDirectory().toRealPath();
    List<Path> privatePaths = new ArrayList<>(List.of(data, node.getFile().toRealPath()));
    try (var keys = Files.newDirectoryStream(node.getFile().resolveSibling(""), "{*.key,keys-*}")) {
      for (Path key : keys) {
        privatePaths.add(key.toRealPath());
        // There are no entries for a file, or for a directory whose keys this site cannot read.
        for (File entry :
            Objects.requireNonNullElse(key.toFile().listFiles(File::exists), new File[0])) {
          privatePaths.add(entry.toPath().toRealPath());
        }
      }
    }
    if (privatePaths.stream().anyMatch(each -> each.startsWith(shown) || shown.startsWith(each))) {
      throw new ConfigException(
          "the trainer would read %s, which holds the keys or data of %s; keep the trainer's files and the node's in separate directories"
              .formatted(path, node.getSelf().id()));
    }
  }
}
