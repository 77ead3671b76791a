package org.nareva.aggregator.state;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list whose older elements are in pages of equal length. A read touches one element,
 * so a caller that copies the list moves all of it to the heap.
 */
public final class PagedList extends AbstractList<ByteString> implements RandomAccess {
  /** The handle of each {@link Page}. */
  final List<ByteString> pages;

  /** The elements that follow the pages. */
  final List<ByteString> tail;

  private final int pageLength;

  PagedList(List<ByteString> pages, int pageLength, List<ByteString> tail) {
    this.pages = pages;
    this.pageLength = pageLength;
    this.tail = tail;
  }

  @Override
  public int size() {
    return countPaged() + tail.size();
  }

  @Override
  public ByteString get(int index) {
    return Objects.checkIndex(index, size()) < countPaged()
        ? Page.fromHandle(pages.get(index / pageLength)).readElement(index % pageLength)
        : tail.get(index - countPaged());
  }

  /** Returns the first {@code count} elements, followed by {@code elements}. */
  public PagedList replaceSuffix(int count, List<ByteString> elements) {
    int pageCount = Math.min(pages.size(), count / pageLength);
    return new PagedList(
        pages.subList(0, pageCount),
        pageLength,
        ImmutableList.copyOf(Iterables.concat(subList(pageCount * pageLength, count), elements)));
  }

  /** The newest elements stay out of the pages, since every round reads them. */
  boolean hasFullPage() {
    return tail.size() >= 2 * pageLength;
  }

  /** Returns an equal list with a short tail. */
  PagedList createPages(Page.Store store) {
    List<ByteString> allPages = new ArrayList<>(pages);
    int index = 0;
    for (; tail.size() - index >= 2 * pageLength; index += pageLength) {
      allPages.add(Page.create(tail.subList(index, index + pageLength), store).createHandle());
    }
    return new PagedList(allPages, pageLength, tail.subList(index, tail.size()));
  }

  private int countPaged() {
    return pages.size() * pageLength;
  }
}
