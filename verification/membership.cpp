// A group changes its voters while disks are rolled back. See README.md.
//
// Usage: membership [NAME=INTEGER...]. The defaults are the product's rules. Each step of a change is
// one entry here; its joint entry in Ratis only adds a stricter quorum. A log prints as its last entry.
// An election and a commit are atomic, and the leader's reservation of its term is part of the former.
#include <bit>

#include "search.h"

// Bounds. Roster 0 lists the first `oldCount` replicas, and roster 1 the first `newCount`.
int oldCount = 3, newCount = 5, maxEntries = 3, maxTerm = 3, maxRollbacks = 2;
int isDirected = 0;  // All have roster 1, a rollback goes to entry 0, and commands and elections follow the last one.

// The rules.
int singleSteps = 1;       // One entry adds or removes one replica.
int storeBeforeStep = 1;   // A step begins only once the watermark covers the previous one.
int sameRoster = 1;        // A replica takes its mark from all peers only if they list the same replicas.
int rosterBeforeStep = 1;  // A step begins only once every replica that stays has the roster.
int spreadPayloads = 1;    // Before a step, the payload is on a majority of the even-sized set.

constexpr int REPLICA_COUNT = 5, KEPT_COUNT = 3, ENTRY_CAPACITY = 7;

enum Role : Byte { FENCED, FOLLOWER, LEADER };
enum Violation : Byte { NONE, LOST_RECEIPT };

struct Replica {
  Byte role, term, log, mark, roster, hasPayload;
};

int getListed(int roster) { return (1 << (roster ? newCount : oldCount)) - 1; }
bool isMajority(int members, int voters) { return 2 * std::popcount(unsigned(members & voters)) > std::popcount(unsigned(voters)); }

struct State {
  Replica replicas[REPLICA_COUNT];
  Byte parents[ENTRY_CAPACITY], terms[ENTRY_CAPACITY], voters[ENTRY_CAPACITY], entryCount;
  Byte committed;  // A set of entries.
  Byte storeTerm, watermark, rollbackCount, violation;
  Byte isFencedTerm;  // Whether a claim has ended storeTerm.

  // The replicas that both rosters list are interchangeable.
  void normalize() {
    std::sort(replicas, replicas + KEPT_COUNT,
              [](const Replica& left, const Replica& right) { return memcmp(&left, &right, sizeof left) < 0; });
  }

  bool containsEntry(int log, int entry) const {
    while (log > entry) log = parents[log];
    return log == entry;
  }
  int getPosition(int entry) const { return terms[entry] * 16 + entry; }
  bool isConnected(int first, int second) const {
    return getListed(replicas[first].roster) >> second & 1 && getListed(replicas[second].roster) >> first & 1;
  }
  template <class Predicate>
  int selectReplicas(Predicate predicate) const {
    int members = 0;
    for (int index = 0; index < REPLICA_COUNT; index++) members |= predicate(replicas[index], index) << index;
    return members;
  }
  int getHolders() const {
    return selectReplicas([](const Replica& replica, int) { return replica.hasPayload; });
  }

  bool probeAllPeers(int index) {
    Replica& replica = replicas[index];
    if (replica.role != FENCED) return false;
    for (int peer = 0; peer < REPLICA_COUNT; peer++) {
      if (!(getListed(replica.roster) >> peer & 1)) continue;
      if (!isConnected(index, peer) || (sameRoster && replicas[peer].roster != replica.roster)) return false;
      replica.term = std::max(replica.term, replicas[peer].term);
      if (getPosition(replicas[peer].log) > getPosition(replica.mark)) replica.mark = replicas[peer].log;
    }
    replica.role = FOLLOWER;
    return true;
  }

  // The claimed epoch is above every term, also those that the store has not seen.
  bool claimEpoch(int index) {
    if (replicas[index].role != FENCED) return false;
    for (const Replica& peer : replicas) storeTerm = std::max(storeTerm, peer.term);
    replicas[index].term = storeTerm;
    replicas[index].mark = watermark;
    replicas[index].role = FOLLOWER;
    isFencedTerm = 1;
    return true;
  }

  bool mayVote(int voter, int candidate) const {
    const Replica& replica = replicas[voter];
    int position = getPosition(replicas[candidate].log);
    return replica.role != FENCED && isConnected(voter, candidate) && position >= getPosition(replica.log) &&
           position >= getPosition(replica.mark);
  }

  // A leader that lacks the watermark would declare a loss, which is right only if no voter that stays has it.
  bool electLeader(int index, int electors) {
    Replica& leader = replicas[index];
    if (!(electors >> index & 1) || electors & ~voters[leader.log] || !isMajority(electors, voters[leader.log])) return false;
    for (int voter = 0; voter < REPLICA_COUNT; voter++) {
      if (electors >> voter & 1 && !mayVote(voter, index)) return false;
      storeTerm = std::max(storeTerm, replicas[voter].term);
    }
    storeTerm++;
    isFencedTerm = 0;
    for (int voter = 0; voter < REPLICA_COUNT; voter++)
      if (electors >> voter & 1) replicas[voter].term = storeTerm, replicas[voter].role = FOLLOWER;
    leader.role = LEADER;
    if (containsEntry(leader.log, watermark)) return true;
    int listed = getListed(1) & voters[watermark];
    if (!selectReplicas([&](const Replica& peer, int other) { return listed >> other & 1 && containsEntry(peer.log, watermark); }))
      return false;
    violation = LOST_RECEIPT;
    return true;
  }

  bool createEntry(int index, int nextVoters) {
    Replica& leader = replicas[index];
    if (leader.role != LEADER || entryCount > maxEntries) return false;
    parents[entryCount] = leader.log;
    terms[entryCount] = leader.term;
    voters[entryCount] = nextVoters;
    leader.log = entryCount++;
    return true;
  }

  bool changeVoters(int index) {
    Replica& leader = replicas[index];
    int current = voters[leader.log], listed = getListed(leader.roster), difference = current ^ listed;
    if (!difference || !(listed >> index & 1) || !(committed >> leader.log & 1) || terms[leader.log] != leader.term) return false;
    if (storeBeforeStep && watermark != leader.log) return false;
    int next = current ^ (singleSteps ? difference & -difference : difference);
    for (int peer = 0; peer < REPLICA_COUNT; peer++) {
      if (!((next & listed) >> peer & 1)) continue;
      if (!isConnected(index, peer) || replicas[peer].log != leader.log) return false;
      if (rosterBeforeStep && replicas[peer].roster != leader.roster) return false;
      replicas[peer].hasPayload |= spreadPayloads;
    }
    return createEntry(index, next);
  }

  bool appendEntries(int index, int peer) {
    Replica &leader = replicas[index], &follower = replicas[peer];
    if (leader.role != LEADER || follower.role == FENCED || leader.term < follower.term || !isConnected(index, peer)) return false;
    follower = {FOLLOWER, leader.term, leader.log, follower.mark, follower.roster, follower.hasPayload};
    if (getPosition(follower.log) >= getPosition(follower.mark)) follower.mark = 0;
    int copies = selectReplicas([&](const Replica& replica, int) {
      return replica.log == leader.log && replica.term == leader.term && replica.role != FENCED;
    });
    if (terms[leader.log] == leader.term && isMajority(copies, voters[leader.log])) committed |= 1 << leader.log;
    return true;
  }

  bool storeWatermark(int index) {
    const Replica& leader = replicas[index];
    if (leader.role != LEADER || leader.term != storeTerm || isFencedTerm || terms[leader.log] != leader.term) return false;
    watermark = leader.log;
    return committed >> leader.log & 1;
  }

  // A disk from before the change also has the roster from before it.
  bool restartReplica(int index, int log, int roster) {
    Replica& replica = replicas[index];
    if (!containsEntry(replica.log, log) || roster > replica.roster) return false;
    if (roster < replica.roster && (log || index >= oldCount)) return false;
    bool isRollback = log != replica.log || roster != replica.roster;
    replica = {FENCED, isRollback ? terms[log] : replica.term, Byte(log), 0, Byte(roster), replica.hasPayload};
    return (rollbackCount += isRollback) <= maxRollbacks;
  }

  template <class Visitor>
  void visitSuccessors(Visitor visit) const {
    auto tryStep = [&](Step step, auto apply) {
      State next = *this;
      if (apply(next) && next.storeTerm <= maxTerm) visit(next, step);
    };
#define TRY_STEP(condition, ...) tryStep({__VA_ARGS__}, [&](State& next) { return condition; })
    for (int index = 0; index < REPLICA_COUNT; index++) {
      const Replica& replica = replicas[index];
      TRY_STEP(next.replicas[index].roster = 1, "replica %d activates roster 1", index);
      TRY_STEP(next.probeAllPeers(index), "replica %d takes its mark from all peers", index);
      TRY_STEP(next.claimEpoch(index), "replica %d takes the watermark as its mark", index);
      bool isWaiting = isDirected && rollbackCount < maxRollbacks;
      TRY_STEP(!isWaiting && next.createEntry(index, voters[replica.log]), "leader %d writes command %d", index, entryCount);
      TRY_STEP(next.changeVoters(index), "leader %d changes the voters with entry %d", index, entryCount);
      TRY_STEP(next.storeWatermark(index), "leader %d stores watermark %d", index, replica.log);
      for (int electors = 1; electors < 1 << REPLICA_COUNT && !isWaiting; electors++)
        if (std::popcount(unsigned(electors)) == std::popcount(voters[replica.log]) / 2 + 1)
          TRY_STEP(next.electLeader(index, electors), "replica %d is elected by the set %#x", index, electors);
      for (int peer = 0; peer < REPLICA_COUNT; peer++)
        if (peer != index) TRY_STEP(next.appendEntries(index, peer), "leader %d appends its log to %d", index, peer);
      // A restart with an intact disk only removes a vote until the next mark.
      for (int log = 0; log < entryCount; log++)
        for (int roster = 0; roster < 2; roster++)
          if ((log != replica.log || roster != replica.roster) && !(isDirected && (log || !roster)))
            TRY_STEP(next.restartReplica(index, log, roster), "replica %d restarts with log %d and roster %d", index, log, roster);
    }
  }

  // Once all listed replicas run under roster 1, one of them must be electable.
  bool canElect() const {
    State state = *this;
    for (Replica& replica : state.replicas) replica.role = FOLLOWER, replica.mark = 0, replica.roster = 1;
    for (int index = 0; index < newCount; index++) {
      int electors = state.selectReplicas([&](const Replica&, int voter) { return state.mayVote(voter, index); });
      int own = voters[replicas[index].log];
      if (own >> index & 1 && isMajority(electors, own)) return true;
    }
    return false;
  }

  const char* findViolation() const {
    if (violation) return "lostReceipt";
    for (int entry = 0; entry < entryCount; entry++)
      if (!isMajority(getHolders(), voters[entry]) && committed >> entry & 1) return "payloadOnMinority";
    return canElect() ? nullptr : "deadlock";
  }
};

int main(int count, char** arguments) {
#define OPTION(name) {#name, &name}
  parseOptions(count, arguments,
               {OPTION(oldCount), OPTION(newCount), OPTION(maxEntries), OPTION(maxTerm), OPTION(maxRollbacks),
                OPTION(singleSteps), OPTION(storeBeforeStep), OPTION(sameRoster), OPTION(spreadPayloads),
                OPTION(rosterBeforeStep), OPTION(isDirected)});
  if (std::min(oldCount, newCount) != KEPT_COUNT || std::max(oldCount, newCount) > REPLICA_COUNT ||
      maxEntries >= ENTRY_CAPACITY) {
    fputs("expected oldCount and newCount of 3 to 5, one of them 3, and maxEntries <= 6\n", stderr);
    return 2;
  }
  State initial{};
  initial.entryCount = initial.committed = initial.storeTerm = initial.terms[0] = 1;
  initial.voters[0] = getListed(0);
  for (int index = 0; index < REPLICA_COUNT; index++) {
    bool isOld = index < oldCount;
    // The payload is on the majority with the fewest replicas that stay. A new replica has nothing to forget.
    initial.replicas[index] = {FOLLOWER, isOld, 0, 0, !isOld || isDirected, isOld && index >= (oldCount - 1) / 2};
  }
  initial.replicas[0].role = LEADER;
  Search<State>().runSearch(initial);
}
