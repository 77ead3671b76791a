package org.nareva.site.records;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Set;

/**
 * Asks the kernel for the type of a path's file system. {@code Files.getFileStore} returns the
 * first mount at a mount point, even if a later one hides it.
 */
final class FileSystemType {
  private static final Set<Integer> LOCAL_MAGIC_NUMBERS =
      Set.of(
          0xca451a4e, // bcachefs
          0x9123683e, // btrfs
          0x0000ef53, // ext2, ext3 and ext4
          0xf2f52010, // f2fs
          0x794c7630, // overlay
          0x858458f6, // ramfs
          0x01021994, // tmpfs
          0x58465342, // xfs
          0x2fc12fc1); // zfs

  /** Exceeds the size of {@code struct statfs}, whose first 4 bytes hold the magic number. */
  private static final int STATFS_BUFFER_SIZE = 256;

  private FileSystemType() {}

  /** Returns true only if every change to {@code path} passes through this kernel's inotify. */
  static boolean isLocal(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      MethodHandle statfs =
          CLibrary.findFunction("statfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
      MemorySegment buffer = arena.allocate(STATFS_BUFFER_SIZE, Long.BYTES);
      return CLibrary.callFunction(statfs, arena.allocateFrom(path.toString()), buffer) == 0
          && LOCAL_MAGIC_NUMBERS.contains(buffer.get(JAVA_INT, 0));
    } catch (IOException _) {
      return false; // The C library lacks the function.
    }
  }
}
