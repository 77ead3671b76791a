package org.nareva.aggregator.group;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import org.nareva.aggregator.state.Page;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves immutable pages from the heap to unlinked files in {@code directory}. A file lasts as long
 * as its page is reachable. The snapshot and the log are the durable copy.
 */
record MappedPages(Path directory) implements Page.Store {
  private static final Logger LOGGER = LoggerFactory.getLogger(MappedPages.class);

  @Override
  public ByteBuffer apply(byte[] content) {
    Path file = directory.resolve("page-" + UUID.randomUUID() + DurableFiles.TEMPORARY_SUFFIX);
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
      Channels.newOutputStream(channel).write(content);
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, content.length);
    } catch (IOException e) {
      // A replica must start on a full disk, since only it can free space there.
      LOGGER.debug("a page of {} bytes stays in memory: {}", content.length, e.toString());
      return ByteBuffer.allocateDirect(content.length).put(content).flip();
    }
  }
}
