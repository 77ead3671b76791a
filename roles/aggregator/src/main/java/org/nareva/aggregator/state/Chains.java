package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.List;
import org.nareva.aggregator.v1.CopyState;
import org.nareva.aggregator.v1.CopyStateOrBuilder;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.GroupStateOrBuilder;

/** The lists of a group's state that grow with every version. */
public final class Chains {
  // Both are part of the snapshot format.
  private static final int RECORD_PAGE_LENGTH = 128;
  private static final int CHANGE_PAGE_LENGTH = 1024;

  private Chains() {}

  /** Returns the national tier's serialized versions, indexed by number. Final once served. */
  public static PagedList listVersions(GroupStateOrBuilder state) {
    return new PagedList(
        state.getVersionPagesList(), RECORD_PAGE_LENGTH, state.getRecentVersionsList());
  }

  public static int countVersions(GroupStateOrBuilder state) {
    return state.getVersionPagesCount() * RECORD_PAGE_LENGTH + state.getRecentVersionsCount();
  }

  public static ByteString getVersion(GroupStateOrBuilder state, int number) {
    return listVersions(state).get(number);
  }

  /** Returns a region's serialized versions, indexed by number. */
  public static PagedList listRecords(CopyStateOrBuilder copies) {
    return new PagedList(
        copies.getRecordPagesList(), RECORD_PAGE_LENGTH, copies.getRecentRecordsList());
  }

  /** Returns a region's serialized {@code FileChange} messages, oldest first. */
  public static PagedList listFileChanges(CopyStateOrBuilder copies) {
    return new PagedList(
        copies.getFileChangePagesList(), CHANGE_PAGE_LENGTH, copies.getRecentFileChangesList());
  }

  /** Returns a state with the same lists, whose older elements are in pages. */
  public static GroupState createPages(GroupState state, Page.Store store) {
    if (listVersions(state).hasFullPage()) {
      return setVersions(state, listVersions(state).createPages(store)).build();
    }
    CopyState copies = state.getCopies();
    if (!listRecords(copies).hasFullPage() && !listFileChanges(copies).hasFullPage()) {
      return state;
    }
    PagedList changes = listFileChanges(copies).createPages(store);
    return state.toBuilder()
        .setCopies(
            setRecords(copies, listRecords(copies).createPages(store))
                .clearFileChangePages()
                .addAllFileChangePages(changes.pages)
                .clearRecentFileChanges()
                .addAllRecentFileChanges(changes.tail))
        .build();
  }

  /** Discards the versions from {@code count} on. */
  static GroupState.Builder truncateVersions(GroupState state, long count) {
    return setVersions(state, listVersions(state).replaceSuffix((int) count, List.of()));
  }

  static CopyState.Builder setRecords(CopyState copies, PagedList records) {
    return copies.toBuilder()
        .clearRecordPages()
        .addAllRecordPages(records.pages)
        .clearRecentRecords()
        .addAllRecentRecords(records.tail);
  }

  private static GroupState.Builder setVersions(GroupState state, PagedList versions) {
    return state.toBuilder()
        .clearVersionPages()
        .addAllVersionPages(versions.pages)
        .clearRecentVersions()
        .addAllRecentVersions(versions.tail);
  }
}
