// A majority of 3 replicas restarts by its recovery watermark. See README.md.
//
// Usage: watermark [NAME=INTEGER...]. The defaults are the product's rules. The output is a shortest
// counterexample, if there is one, then the violation and the state count. A term prints as two digits:
// its epoch, and its election in that epoch. A log prints as its last entry; entry 0 starts every log.
#include "search.h"

// Bounds and faults. Restarts are unlimited.
int maxEpoch = 2, maxElection = 2, maxEntries = 2;
int foreignDisks = 0;    // An old disk may also hold entries that its replica has since lost or replaced.
int maxStoreLosses = 0;  // The store loses its record, and refuses the open round.
int checkCopies = 1, checkMatching = 1, checkProgress = 1;

// The rules.
int watermarkIsMark = 1;  // A replica that enters a claimed epoch supports no log behind the watermark.
int claimAfterStart = 1;  // A claim is void once its replica restarts.
int fenceOldTerms = 1;    // The store refuses a watermark below its term.
int promiseTerm = 1;      // A new leader's read of the watermark also raises the store's term.
int checkLeaderLog = 1;   // A leader whose log lacks the watermark declares a loss.
int declareLoss = 1;      // With 0, such a leader waits instead.
int leaderClaims = 1;     // A leader that the store refuses claims a new epoch.
int uniqueEpochs = 1;     // After its own loss, the store continues above every epoch that it granted.

constexpr int REPLICA_COUNT = 3, ENTRY_CAPACITY = 7;

int getFirstTerm(int epoch) { return epoch << 4; }
int getEpoch(int term) { return term >> 4; }

enum Role : Byte { FENCED, FOLLOWER, LEADER, VERIFIED_LEADER };
enum Violation : Byte { NONE, LOST_RECEIPT, ERASED_COPY, LOG_MISMATCH };

struct Replica {
  Byte role, term, log;
  Byte mark;                           // An entry. The replica supports no candidate whose log is behind it.
  Byte claimedTerm, claimedWatermark;  // The reply to a claim that the replica has not used yet.
};

struct State {
  Replica replicas[REPLICA_COUNT];
  Byte parents[ENTRY_CAPACITY], terms[ENTRY_CAPACITY], entryCount;
  Byte committed;  // A set of entries, as are the next two.
  Byte sent;       // Watermarks that may reach the store at any time.
  Byte destroyed;  // Committed entries of which disk faults have at some time removed every copy.
  Byte storeTerm, watermark, isWatermarkUnknown, storeLossCount;
  Byte lastReceipt, violation;

  void normalize() {
    std::sort(replicas, replicas + REPLICA_COUNT,
              [](const Replica& left, const Replica& right) { return memcmp(&left, &right, sizeof left) < 0; });
  }

  bool containsEntry(int log, int entry) const {
    while (log > entry) log = parents[log];
    return log == entry;
  }
  int getIndex(int entry) const { return entry ? getIndex(parents[entry]) + 1 : 0; }
  int getPosition(int entry) const { return terms[entry] * 16 + getIndex(entry); }
  bool hasCopy(int entry) const {
    return std::any_of(replicas, replicas + REPLICA_COUNT,
                       [&](const Replica& replica) { return containsEntry(replica.log, entry); });
  }
  bool isReceiptDestroyed() const { return destroyed >> lastReceipt & 1; }

  static void raiseTerm(Replica& replica, int term) {
    if (term <= replica.term) return;
    replica.term = term;
    replica.role = std::min<Byte>(replica.role, FOLLOWER);
  }

  // Of two marks, the lower entry is kept.
  void addMark(Replica& replica, int entry) {
    if (replica.role == FENCED || getPosition(entry) < getPosition(replica.mark)) replica.mark = entry;
    replica.role = std::max<Byte>(replica.role, FOLLOWER);
  }

  bool probeAllPeers(int index) {
    Replica& replica = replicas[index];
    if (replica.role != FENCED && !replica.mark) return false;
    int best = 0;
    for (const Replica& peer : replicas) {
      raiseTerm(replica, peer.term);
      if (getPosition(peer.log) > getPosition(best)) best = peer.log;
    }
    addMark(replica, best);
    return true;
  }

  // A starting replica needs a known watermark. A leader needs only the epoch.
  bool claimEpoch(int index) {
    Replica& replica = replicas[index];
    bool isLeader = replica.role >= LEADER;
    if (isLeader ? !leaderClaims : isWatermarkUnknown || (replica.role != FENCED && !replica.mark)) return false;
    storeTerm = getFirstTerm(getEpoch(std::max(storeTerm, replica.term)) + 1);
    if (isLeader) {
      raiseTerm(replica, storeTerm);
    } else {
      replica.claimedTerm = storeTerm;
      replica.claimedWatermark = watermark;
    }
    return true;
  }

  bool enterEpoch(int index) {
    Replica& replica = replicas[index];
    if (!replica.claimedTerm) return false;
    raiseTerm(replica, replica.claimedTerm);
    addMark(replica, watermarkIsMark ? replica.claimedWatermark : 0);
    replica.claimedTerm = replica.claimedWatermark = 0;
    return true;
  }

  bool followEpoch(int index, int peerIndex) {
    if (replicas[index].role == FENCED || replicas[peerIndex].role == FENCED) return false;
    raiseTerm(replicas[index], getFirstTerm(getEpoch(replicas[peerIndex].term)));
    return true;
  }

  bool electLeader(int candidateIndex, int voterIndex) {
    Replica &candidate = replicas[candidateIndex], &voter = replicas[voterIndex];
    if (candidate.role == FENCED || voter.role == FENCED) return false;
    for (int entry : {voter.log, voter.mark, candidate.mark})
      if (getPosition(candidate.log) < getPosition(entry)) return false;
    candidate.term = voter.term = std::max(candidate.term, voter.term) + 1;
    candidate.role = LEADER;
    voter.role = FOLLOWER;
    return true;
  }

  bool verifyLeader(int index) {
    Replica& leader = replicas[index];
    if (leader.role != LEADER || leader.term <= storeTerm) return false;
    if (checkLeaderLog && !isWatermarkUnknown && !containsEntry(leader.log, watermark)) {
      if (!declareLoss || getEpoch(leader.term) <= getEpoch(terms[watermark])) return false;
      if (checkCopies && !isReceiptDestroyed() && lastReceipt) violation = ERASED_COPY;
      lastReceipt = 0;
    }
    if (promiseTerm) storeTerm = leader.term;
    leader.role = VERIFIED_LEADER;
    return true;
  }

  bool createEntry(int index) {
    Replica& leader = replicas[index];
    if (leader.role < LEADER) return false;
    parents[entryCount] = leader.log;
    terms[entryCount] = leader.term;
    leader.log = entryCount++;
    return true;
  }

  bool appendEntries(int leaderIndex, int followerIndex, int entry) {
    Replica &leader = replicas[leaderIndex], &follower = replicas[followerIndex];
    if (leader.role < LEADER || follower.role == FENCED || !containsEntry(leader.log, entry)) return false;
    if (leader.term < follower.term) return false;
    for (int offered = entry; offered && checkMatching; offered = parents[offered])
      for (int held = follower.log; held; held = parents[held])
        if (offered != held && getPosition(offered) == getPosition(held)) violation = LOG_MISMATCH;
    follower.term = leader.term;
    follower.role = FOLLOWER;
    if (!containsEntry(follower.log, entry)) follower.log = entry;
    if (entry && terms[entry] == leader.term) {
      committed |= 1 << entry;
      if (leader.role == VERIFIED_LEADER) sent |= 1 << entry;
    }
    if (checkCopies && !isReceiptDestroyed() && !hasCopy(lastReceipt)) violation = ERASED_COPY;
    return true;
  }

  bool storeWatermark(int entry) {
    if (!(sent >> entry & 1) || (fenceOldTerms && terms[entry] < storeTerm)) return false;
    if (getPosition(entry) <= getPosition(watermark)) return false;
    if (!containsEntry(entry, lastReceipt)) violation = LOST_RECEIPT;
    storeTerm = std::max(storeTerm, terms[entry]);
    watermark = lastReceipt = entry;
    isWatermarkUnknown = false;
    return true;
  }

  bool loseStore() {
    int highestTerm = storeTerm;
    storeTerm = uniqueEpochs ? getFirstTerm(getEpoch(highestTerm) + 1) : 0;
    watermark = lastReceipt = 0;
    isWatermarkUnknown = true;
    return ++storeLossCount <= maxStoreLosses;
  }

  bool restartReplica(int index, int term, int log) {
    Replica &replica = replicas[index], previous = replica;
    replica = {FENCED, Byte(term), Byte(log), 0, 0, 0};
    if (!claimAfterStart && getEpoch(previous.term) > 1) {
      replica.claimedTerm = getFirstTerm(getEpoch(previous.term));
      replica.claimedWatermark = watermark;
    }
    for (int entry = 1; entry < entryCount; entry++)
      if (committed >> entry & 1 && containsEntry(previous.log, entry) && !hasCopy(entry)) destroyed |= 1 << entry;
    return true;
  }

  template <class Visitor>
  void visitSuccessors(Visitor visit) const {
    auto tryStep = [&](Step step, auto apply) {
      State next = *this;
      if (!apply(next) || getEpoch(next.storeTerm) > maxEpoch || next.entryCount > maxEntries + 1) return;
      for (Replica& replica : next.replicas) {
        if ((replica.term & 15) > maxElection) return;
        if (next.getPosition(replica.log) >= next.getPosition(replica.mark)) replica.mark = 0;
      }
      visit(next, step);
    };
#define TRY_STEP(condition, ...) tryStep({__VA_ARGS__}, [&](State& next) { return condition; })
    for (int index = 0; index < REPLICA_COUNT; index++) {
      const Replica& replica = replicas[index];
      TRY_STEP(next.createEntry(index), "leader %d writes entry %d in term %x", index, entryCount, replica.term);
      TRY_STEP(next.verifyLeader(index), "leader %d reads watermark %d", index, watermark);
      TRY_STEP(next.probeAllPeers(index), "replica %d takes its mark from all peers", index);
      TRY_STEP(next.claimEpoch(index), "replica %d claims an epoch", index);
      TRY_STEP(next.enterEpoch(index), "replica %d enters term %x", index, replica.claimedTerm);
      for (int log = 0; log < entryCount; log++) {
        if (foreignDisks ? terms[log] > replica.term : !containsEntry(replica.log, log)) continue;
        // The lowest term that goes with a log permits the most.
        TRY_STEP(next.restartReplica(index, terms[log], log), "replica %d restarts with old log %d", index, log);
      }
      TRY_STEP(next.restartReplica(index, replica.term, replica.log), "replica %d restarts with its disk", index);
      for (int peer = 0; peer < REPLICA_COUNT; peer++) {
        if (peer == index) continue;
        TRY_STEP(next.followEpoch(index, peer), "replica %d follows replica %d into its epoch", index, peer);
        TRY_STEP(next.electLeader(index, peer), "replica %d is elected by replica %d", index, peer);
        for (int entry = 0; entry < entryCount; entry++)
          TRY_STEP(next.appendEntries(index, peer, entry), "leader %d appends log %d to %d", index, entry, peer);
      }
    }
    for (int entry = 1; entry < entryCount; entry++)
      TRY_STEP(next.storeWatermark(entry), "the store takes watermark %d, and its receipt leaves", entry);
    TRY_STEP(next.loseStore(), "the store loses its record, and refuses the round");
  }

  // Runs the fault-free schedule of two replicas, beyond the bounds. It asks the third only with hasAllPeers.
  bool canConfirm(int index, int peer, bool hasAllPeers) const {
    State state = *this;
    for (int member : {index, peer}) {
      if (hasAllPeers) {
        state.probeAllPeers(member);
      } else if (state.replicas[member].role < LEADER && state.claimEpoch(member)) {
        state.enterEpoch(member);
      }
    }
    auto startTerm = [&] { return state.electLeader(index, peer) && state.verifyLeader(index); };
    return (startTerm() || (state.replicas[index].role == LEADER && state.claimEpoch(index) && startTerm())) &&
           state.createEntry(index) && state.appendEntries(index, peer, state.entryCount - 1) &&
           state.storeWatermark(state.entryCount - 1);
  }

  bool canProgress() const {
    bool canGroupConfirm = false;
    bool isKept = !foreignDisks && !isWatermarkUnknown && !isReceiptDestroyed() && watermark == lastReceipt;
    for (int index = 0; index < REPLICA_COUNT; index++) {
      int peer = (index + 1) % REPLICA_COUNT;
      bool hasWatermark = containsEntry(replicas[index].log, watermark) || containsEntry(replicas[peer].log, watermark);
      if (hasWatermark && isKept && !canConfirm(index, peer, false) && !canConfirm(peer, index, false)) return false;
      canGroupConfirm = canGroupConfirm || canConfirm(index, peer, true) || canConfirm(peer, index, true);
    }
    return canGroupConfirm;
  }

  const char* findViolation() const {
    constexpr const char* NAMES[] = {nullptr, "lostReceipt", "erasedCopy", "logMismatch"};
    return violation || !checkProgress || canProgress() ? NAMES[violation] : "deadlock";
  }
};

int main(int count, char** arguments) {
#define OPTION(name) {#name, &name}
  parseOptions(count, arguments,
               {OPTION(maxEpoch), OPTION(maxElection), OPTION(maxEntries), OPTION(foreignDisks), OPTION(maxStoreLosses),
                OPTION(checkCopies), OPTION(checkMatching), OPTION(checkProgress), OPTION(watermarkIsMark),
                OPTION(claimAfterStart), OPTION(fenceOldTerms), OPTION(promiseTerm), OPTION(checkLeaderLog),
                OPTION(declareLoss), OPTION(leaderClaims), OPTION(uniqueEpochs)});
  if (maxEntries > ENTRY_CAPACITY - 2 || maxEpoch > 10 || maxElection > 10) {
    fputs("expected maxEntries <= 5, maxEpoch <= 10 and maxElection <= 10\n", stderr);
    return 2;
  }
  State initial{};
  initial.terms[0] = getFirstTerm(1);
  initial.entryCount = 1;
  initial.storeTerm = getFirstTerm(1) + 1;
  for (Replica& replica : initial.replicas) replica = {FOLLOWER, initial.storeTerm, 0, 0, 0, 0};
  initial.replicas[0].role = VERIFIED_LEADER;
  Search<State>().runSearch(initial);
}
