package org.nareva.cli.operator;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.nareva.client.ReaderExchange;
import org.nareva.client.ReaderStore;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderChange;
import org.nareva.config.ReaderList;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ReaderSet;
import org.nareva.protocol.v1.Signed;

/** One command's exchanges of the reader list with every replica. */
final class ReaderSession implements AutoCloseable {
  private final NodeConfig operator;
  private final ReaderStore store;
  private final ReaderExchange exchange;
  private final List<Member> replicas;
  private Map<String, ReaderSet> listsById = Map.of();

  ReaderSession(NodeConfig operator, Duration timeout) {
    this.operator = operator;
    store = ReaderStore.createInMemory(operator);
    exchange = new ReaderExchange(operator, store, timeout);
    Roster roster = operator.getRoster();
    replicas =
        roster.getMembers().stream()
            .filter(member -> member.role().isAggregator() && !member.isRevoked())
            .toList();
  }

  /** Returns the union of the lists of the replicas that answer. */
  ReaderList fetchList() throws InterruptedException {
    listsById = exchange.exchangeLists(replicas);
    if (listsById.isEmpty()) {
      throw new IllegalStateException("no replica answered; see 'nareva status'");
    }
    return store.getList();
  }

  /**
   * Returns the ids of the replicas that have not confirmed that they store all {@code changes}.
   */
  List<String> publishChanges(List<ReaderChange> changes) throws InterruptedException {
    List<Signed> entries = changes.stream().map(ReaderChange::signed).toList();
    store.mergeEntries(entries, operator.getSelf());
    Map<String, ReaderSet> stored =
        exchange.exchangeLists(
            replicas.stream().filter(replica -> listsById.containsKey(replica.id())).toList());
    return replicas.stream()
        .map(Member::id)
        .filter(
            id -> !stored.containsKey(id) || !stored.get(id).getEntriesList().containsAll(entries))
        .toList();
  }

  int getReplicaCount() {
    return replicas.size();
  }

  List<String> listSilentIds() {
    return replicas.stream().map(Member::id).filter(id -> !listsById.containsKey(id)).toList();
  }

  @Override
  public void close() {
    exchange.close();
  }
}
