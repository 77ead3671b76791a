package org.nareva.site.records;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.nareva.records.Snapshot;
import org.nareva.storage.DurableFiles;

/** The snapshot of an own trainer's file or directory, whose format the site does not know. */
final class RecordsCopy {
  private static final String DIRECTORY_NAME = "copy";

  private RecordsCopy() {}

  /**
   * Keeps a link below {@code source} as a link, since its target may be the node's key.
   *
   * @param sourceName for messages
   * @param configuredPath whose last name the copy gets
   */
  static Snapshot copyRecords(
      Path source, String sourceName, Path configuredPath, Path dataDirectory, Path directory)
      throws IOException {
    Path root = source.toRealPath();
    Path name = Objects.requireNonNull(configuredPath.toAbsolutePath().normalize().getFileName());
    Path target = Files.createDirectory(directory.resolve(DIRECTORY_NAME)).resolve(name);
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes)
              throws IOException {
            if (SourceStamp.isDataDirectory(path, dataDirectory)
                || DurableFiles.isLostAndFound(path)
                || Files.isSameFile(path, directory)) {
              return FileVisitResult.SKIP_SUBTREE;
            }
            Files.createDirectory(target.resolve(root.relativize(path)));
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException failure)
              throws IOException {
            return DurableFiles.isLostAndFound(path)
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(path, failure);
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
              throws IOException {
            Path copy = target.resolve(root.relativize(path));
            if (attributes.isSymbolicLink()) {
              Path linked = path.resolveSibling(Files.readSymbolicLink(path)).normalize();
              // A relative link stays inside a copy of this copy.
              Files.createSymbolicLink(
                  copy,
                  linked.startsWith(root)
                      ? Path.of(".")
                          .resolve(Objects.requireNonNull(path.getParent()).relativize(linked))
                      : linked);
            } else if (attributes.isRegularFile()) {
              Files.copy(path, copy);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return Snapshot.write(
        directory,
        new Snapshot.Manifest(
            Snapshot.FORMAT,
            sourceName,
            "unchanged copy",
            directory.relativize(target).toString(),
            Map.of(),
            /* recordCount= */ 0,
            /* skippedRowCount= */ 0,
            List.of(),
            /* problem= */ null));
  }
}
