package org.nareva.aggregator.group;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.util.ArrayList;
import java.util.List;
import org.nareva.aggregator.state.Page;
import org.nareva.aggregator.v1.CopyState;
import org.nareva.aggregator.v1.GroupState;

/**
 * Streams a state one page at a time: a zero byte, three lists of pages, and the {@link GroupState}
 * without them. Formats 1 to 5 have only that message, which never starts with a zero byte.
 */
final class StateSnapshots {
  private static final int MARKER = 0;

  /**
   * A snapshot's content.
   *
   * @param pages a state that has only the pages
   * @param remainder the serialized other fields, in the snapshot's format
   */
  record Content(GroupState pages, ByteString remainder) {}

  private StateSnapshots() {}

  static void writeState(GroupState state, OutputStream target) throws IOException {
    var output = new DataOutputStream(target);
    output.write(MARKER);
    writePages(state.getVersionPagesList(), output);
    writePages(state.getCopies().getRecordPagesList(), output);
    writePages(state.getCopies().getFileChangePagesList(), output);
    GroupState.Builder remainder = state.toBuilder().clearVersionPages();
    if (state.hasCopies()) {
      remainder.getCopiesBuilder().clearRecordPages().clearFileChangePages();
    }
    remainder.build().writeTo(output);
  }

  private static void writePages(List<ByteString> pages, DataOutputStream output)
      throws IOException {
    output.writeInt(pages.size());
    for (ByteString page : pages) {
      byte[] content = Page.fromHandle(page).readContent();
      output.writeInt(content.length);
      output.write(content);
    }
  }

  static Content readContent(InputStream source, MappedPages store) throws IOException {
    var input = new PushbackInputStream(source);
    GroupState.Builder pages = GroupState.newBuilder();
    int firstByte = input.read();
    if (firstByte == MARKER) {
      var data = new DataInputStream(input);
      pages.addAllVersionPages(readPages(data, store));
      CopyState copies =
          CopyState.newBuilder()
              .addAllRecordPages(readPages(data, store))
              .addAllFileChangePages(readPages(data, store))
              .build();
      if (!copies.equals(CopyState.getDefaultInstance())) {
        pages.setCopies(copies);
      }
    } else if (firstByte > 0) {
      input.unread(firstByte);
    }
    return new Content(pages.build(), ByteString.readFrom(input));
  }

  private static List<ByteString> readPages(DataInputStream input, MappedPages store)
      throws IOException {
    List<ByteString> pages = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      byte[] page = new byte[input.readInt()];
      input.readFully(page);
      pages.add(new Page(page, store).createHandle());
    }
    return pages;
  }
}
