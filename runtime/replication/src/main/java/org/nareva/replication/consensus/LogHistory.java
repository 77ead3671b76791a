package org.nareva.replication.consensus;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.nareva.replication.WatermarkStore.Watermark;

/**
 * Identifies a log, including its purged entries. Not thread-safe.
 *
 * <p>A group that is rebuilt from empty disks or a backup reuses terms and indexes, so Raft cannot
 * distinguish its log from the earlier one. But Ratis stores the leader's client id, which is
 * random for each process, in every entry after a term's first. So each term has an identity that
 * the replicas agree on through the log, in every format. verification/history.pml checks the
 * rules.
 */
final class LogHistory {
  static final int MAX_TERM_COUNT = 4096;
  private static final long NO_NONCE = 0;

  /**
   * One term's entries.
   *
   * @param firstIndex the lowest known index; the oldest known term may have begun earlier
   * @param nonce from the leader's client id, or {@link #NO_NONCE}
   */
  private record Term(long firstIndex, long nonce) {
    Term merge(Term other) {
      return new Term(
          Math.min(firstIndex, other.firstIndex), nonce == NO_NONCE ? other.nonce : nonce);
    }
  }

  private final NavigableMap<Long, Term> terms = new TreeMap<>();

  /** The last term with a proposal. Its leader had committed the term's first entry by then. */
  private long establishedTerm;

  private long committedIndex = RaftLog.INVALID_LOG_INDEX;
  private long lastProposalMillis;

  /** Entries may be added in any order, and repeatedly, but must leave no gap in the end. */
  void addEntry(LogEntryProto entry) {
    if (!entry.hasStateMachineLogEntry()) {
      addPosition(TermIndex.valueOf(entry));
      return;
    }
    long nonce = computeNonce(entry.getStateMachineLogEntry().getClientId());
    addTerm(entry.getTerm(), new Term(entry.getIndex(), nonce));
    EntryFormat.Header header = EntryFormat.readHeader(entry);
    establishedTerm = Math.max(establishedTerm, entry.getTerm());
    lastProposalMillis = Math.max(lastProposalMillis, header.createdMillis());
    markCommitted(header.committedIndex());
  }

  void addPosition(TermIndex position) {
    addTerm(position.getTerm(), new Term(position.getIndex(), NO_NONCE));
  }

  /**
   * Adds the entries from {@code firstIndex} to {@code lastIndex}. It reads only each term's last
   * proposal from the disk.
   *
   * @throws IOException if the log was truncated or purged meanwhile
   */
  void addEntries(RaftLog log, long firstIndex, long lastIndex) throws IOException {
    TermIndex last = null;
    long proposalTerm = -1;
    for (long index = lastIndex; index >= firstIndex; index--) {
      TermIndex position = log.getTermIndex(index);
      if (position == null) {
        throw new IOException("log entry " + index + " was removed during the read");
      }
      last = last == null ? position : last;
      addPosition(position);
      LogEntryProto entry = position.getTerm() == proposalTerm ? null : log.get(index);
      if (entry != null && entry.hasStateMachineLogEntry()) {
        addEntry(entry);
        proposalTerm = entry.getTerm();
      }
    }
    if (last != null && !log.contains(last)) {
      throw new IOException("log entry " + last + " was removed during the read");
    }
  }

  /** Identifies the term that this process leads, before its first proposal does. */
  void addLeader(long term, ClientId clientId) {
    long nonce = computeNonce(clientId.toByteString());
    terms.computeIfPresent(term, (_, known) -> known.merge(new Term(known.firstIndex, nonce)));
  }

  private void addTerm(long number, Term term) {
    terms.merge(number, term, Term::merge);
    if (terms.size() > MAX_TERM_COUNT) {
      terms.pollFirstEntry();
    }
  }

  static long computeNonce(ByteString clientId) {
    ByteBuffer bytes = clientId.asReadOnlyByteBuffer();
    long highBits = bytes.getLong();
    return highBits ^ bytes.getLong();
  }

  void markCommitted(long index) {
    committedIndex = Math.max(committedIndex, index);
  }

  /** Returns the leader's Unix time of the last proposal, or 0 in formats 1 to 3. */
  long getLastProposalMillis() {
    return lastProposalMillis;
  }

  /** Returns the last entry that this log shows to be committed. */
  TermIndex getCommittedEntry() {
    Term established = terms.get(establishedTerm);
    // Only a term's first entry is known to be committed before its proposals.
    long index =
        established != null && hasFirstIndex(establishedTerm)
            ? Math.max(committedIndex, established.firstIndex)
            : committedIndex;
    return findEntry(index).orElse(TermIndex.INITIAL_VALUE);
  }

  /** Returns whether no execution of one Raft group can have written both logs. */
  boolean conflictsWith(LogHistory other) {
    long index = Math.min(getCommittedEntry().getIndex(), other.getCommittedEntry().getIndex());
    return areDifferent(findEntry(index), other.findEntry(index))
        || terms.keySet().stream().anyMatch(term -> differsInTerm(other, term))
        || skipsEstablishedTerm(other)
        || other.skipsEstablishedTerm(this);
  }

  long getLastTerm() {
    return terms.isEmpty() ? 0 : terms.lastKey();
  }

  /** Returns whether a later term of this log begins at or before a commit of {@code other}. */
  boolean replacesCommitOf(LogHistory other) {
    return hasLaterTermAt(other.getCommittedEntry());
  }

  /**
   * Returns whether this log has passed the term of the last entry that {@code other} may have
   * confirmed, and does not show that entry. In formats 1 to 3, any proposal may be confirmed.
   */
  boolean lacksPossibleCommitOf(LogHistory other, TermIndex otherLastEntry) {
    TermIndex entry = other.getCommittedEntry();
    if (other.lastProposalMillis == 0 && other.establishedTerm >= Math.max(1, entry.getTerm())) {
      Map.Entry<Long, Term> next = other.terms.higherEntry(other.establishedTerm);
      long index = next == null ? otherLastEntry.getIndex() : next.getValue().firstIndex - 1;
      entry = TermIndex.valueOf(other.establishedTerm, index);
    }
    if (entry.getIndex() < 0 || getLastTerm() <= entry.getTerm()) {
      return false;
    }
    Term term = terms.get(entry.getTerm());
    return term == null
        || (term.nonce == NO_NONCE && !hasFirstIndex(entry.getTerm()))
        || hasLaterTermAt(entry);
  }

  private boolean hasLaterTermAt(TermIndex entry) {
    return findEntry(entry.getIndex()).filter(own -> own.getTerm() > entry.getTerm()).isPresent();
  }

  /** Returns whether this log has proposals, but ends before the known terms of {@code other}. */
  boolean endsBeforeKnownTerms(LogHistory other) {
    return establishedTerm > 0
        && !other.terms.isEmpty()
        && terms.lastKey() < other.terms.firstKey();
  }

  /** A term has one leader, which began it after one entry. */
  private boolean differsInTerm(LogHistory other, long number) {
    Term term = terms.get(number);
    Term otherTerm = other.terms.get(number);
    if (term == null || otherTerm == null) {
      return false;
    }
    return (term.nonce != NO_NONCE && otherTerm.nonce != NO_NONCE && term.nonce != otherTerm.nonce)
        || (hasFirstIndex(number)
            && other.hasFirstIndex(number)
            && term.firstIndex != otherTerm.firstIndex)
        || areDifferent(
            Optional.ofNullable(terms.lowerKey(number)),
            Optional.ofNullable(other.terms.lowerKey(number)));
  }

  /** Every later leader has the first entry of an established term. */
  private boolean skipsEstablishedTerm(LogHistory other) {
    long term = other.establishedTerm;
    if (term == 0 || terms.higherKey(term) == null || terms.containsKey(term)) {
      return false;
    }
    // Below the limit, only a snapshot of formats 1 to 3 omits terms, and those have no time.
    return terms.firstKey() < term
        || hasFirstIndex(terms.firstKey())
        || (other.lastProposalMillis != 0 && terms.size() < MAX_TERM_COUNT);
  }

  private boolean hasFirstIndex(long term) {
    return terms.firstKey() < term || terms.firstEntry().getValue().firstIndex == 0;
  }

  /** Returns whether this log, which ends at {@code lastIndex}, has the watermark's entry. */
  boolean contains(Watermark watermark, long lastIndex) {
    Term term = terms.get(watermark.term());
    return term != null
        && term.nonce == watermark.leaderId()
        && watermark.index() <= lastIndex
        && findEntry(watermark.index()).map(TermIndex::getTerm).orElse(0L) == watermark.term();
  }

  /** Returns whether this log has committed another entry at the index of {@code entry}. */
  boolean hasOtherCommit(TermIndex entry) {
    return entry.getIndex() <= committedIndex
        && areDifferent(findEntry(entry.getIndex()), Optional.of(entry));
  }

  private Optional<TermIndex> findEntry(long index) {
    return terms.descendingMap().entrySet().stream()
        .filter(term -> term.getValue().firstIndex <= index)
        .findFirst()
        .map(term -> TermIndex.valueOf(term.getKey(), index));
  }

  private static <T> boolean areDifferent(Optional<T> first, Optional<T> second) {
    return first.isPresent() && second.isPresent() && !first.equals(second);
  }

  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + 3 * Long.BYTES * (1 + terms.size()));
    buffer.putLong(establishedTerm).putLong(committedIndex).putLong(lastProposalMillis);
    buffer.putInt(terms.size());
    for (Map.Entry<Long, Term> term : terms.entrySet()) {
      buffer.putLong(term.getKey()).putLong(term.getValue().firstIndex);
      buffer.putLong(term.getValue().nonce);
    }
    return buffer.array();
  }

  static LogHistory readFrom(ByteBuffer buffer) {
    var history = new LogHistory();
    history.establishedTerm = buffer.getLong();
    history.committedIndex = buffer.getLong();
    history.lastProposalMillis = buffer.getLong();
    for (int remainingCount = buffer.getInt(); remainingCount > 0; remainingCount--) {
      history.addTerm(buffer.getLong(), new Term(buffer.getLong(), buffer.getLong()));
    }
    return history;
  }

  static LogHistory readFrom(InputStream input) throws IOException {
    byte[] header = input.readNBytes(3 * Long.BYTES + Integer.BYTES);
    int termCount = ByteBuffer.wrap(header).getInt(3 * Long.BYTES);
    return readFrom(
        ByteBuffer.wrap(Bytes.concat(header, input.readNBytes(3 * Long.BYTES * termCount))));
  }

  LogHistory createCopy() {
    return readFrom(ByteBuffer.wrap(encode()));
  }
}
