package org.nareva.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderChange;
import org.nareva.config.ReaderList;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ReaderSet;
import org.nareva.protocol.v1.Signed;

/** One command's exchanges of the reader list with every replica and key holder. */
public final class ReaderSession implements AutoCloseable {
  /**
   * Who stores a change.
   *
   * @param missingIds the replicas that have not confirmed it
   */
  public record Confirmation(int holderCount, List<String> missingIds) {
    /** Returns whether the change survives whatever a version's number survives. */
    public boolean isDurable() {
      return holderCount >= Roster.KEY_THRESHOLD;
    }
  }

  private final NodeConfig operator;
  private final ReaderStore store;
  private final ReaderExchange exchange;
  private final List<Member> replicas;
  private final List<Member> servers;
  private Map<String, ReaderSet> listsById = Map.of();

  public ReaderSession(NodeConfig operator, Duration timeout) {
    this.operator = operator;
    store = ReaderStore.createInMemory(operator);
    exchange = new ReaderExchange(operator, store, timeout);
    servers =
        operator.getRoster().getMembers().stream()
            .filter(member -> member.role().isAggregator() || member.role() == Role.KEY_HOLDER)
            .filter(member -> !member.isRevoked())
            .toList();
    replicas = servers.stream().filter(member -> member.role().isAggregator()).toList();
  }

  /** Returns the union of the lists of the servers that answer. */
  @CanIgnoreReturnValue
  public ReaderList fetchList() throws InterruptedException {
    listsById = exchange.exchangeLists(servers);
    if (listsById.isEmpty()) {
      throw new IllegalStateException("no replica or key holder answered; see 'nareva status'");
    }
    return store.getList();
  }

  /** Returns how many key holders answered {@link #fetchList}. */
  public int countHolders() {
    return countHolders(listsById::containsKey);
  }

  private int countHolders(Predicate<String> idFilter) {
    return (int)
        operator.getRoster().getKeyHolders().stream().map(Member::id).filter(idFilter).count();
  }

  /** Sends {@code changes} to the servers that answered {@link #fetchList}. */
  public Confirmation publishChanges(List<ReaderChange> changes) throws InterruptedException {
    List<Signed> entries = changes.stream().map(ReaderChange::signed).toList();
    store.mergeEntries(entries, operator.getSelf());
    Map<String, ReaderSet> stored =
        exchange.exchangeLists(
            servers.stream().filter(server -> listsById.containsKey(server.id())).toList());
    Predicate<String> hasEntries =
        id -> stored.containsKey(id) && stored.get(id).getEntriesList().containsAll(entries);
    return new Confirmation(
        countHolders(hasEntries),
        replicas.stream().map(Member::id).filter(hasEntries.negate()).toList());
  }

  public int getReplicaCount() {
    return replicas.size();
  }

  public List<String> listSilentIds() {
    return replicas.stream().map(Member::id).filter(id -> !listsById.containsKey(id)).toList();
  }

  @Override
  public void close() {
    exchange.close();
  }
}
