// One round of one region that moves between its hosts. See README.md and docs/design/standby.md.
//
// Each group and the national tier is one reliable log, so a party that is down or cut off only
// takes no step. A group follows any later assignment at any time. Its messages arrive at any time,
// repeatedly or never, also those of its previous assignment. It may omit any site at any time.
#include <bit>

#include "search.h"

constexpr int GROUP_CAPACITY = 3, ASSIGNMENT_CAPACITY = 6, MIN_SITES = 2;

// Bounds. Group 0 is the region's own.
int siteCount = 3, groupCount = 2, maxMoves = 3, checkProgress = 1, checkRefusals = 1;

// The rules, each of which a check removes.
int fenceMessages = 1;     // The national log takes only messages of the current assignment.
int compareReceipts = 1;   // It refuses a list that omits a receipt.
int awaitRequired = 1;     // An assignee seals or refuses only with every required payload.
int passFinalList = 1;     // A move passes a committed list on.
int keepFinalList = 1;     // A move does not withdraw a committed list.
int dropUnlisted = 1;      // A group that gets a region back drops what the final list lacks.
int commitBeforeSum = 1;   // No byte of a summary leaves before its list is committed.
int reopenRound = 1;       // A move voids a group's own seal or refusal.
int keepAfterReceipt = 1;  // A site keeps its payload after a receipt,
int keepAfterRefusal = 1;  // and after its group's refusal.
int groupKeepsPayloads = 1;  // A group keeps its payloads after its own refusal.
int handOver = 1;            // Every host hands its payloads over.

enum Phase : Byte { UNSTARTED, COLLECTING, SEALED, REFUSED };
enum Outcome : Byte { OPEN, LISTED, DELIVERED, OMITTED };

struct Assignment {
  Byte group, required, isFinal;
};

// A group's round, from which its messages follow. Sets of sites are bit masks.
struct Round {
  Byte number, phase, accepted;
};

struct State {
  Assignment assignments[ASSIGNMENT_CAPACITY];
  Round rounds[GROUP_CAPACITY], previousRounds[GROUP_CAPACITY];
  Byte number, outcome, receipts, list;
  Byte deleted;   // The sites that no longer have their payload.
  Byte sentSums;  // One bit for each set of sites.

  int getAllSites() const { return (1 << siteCount) - 1; }
  bool isAssignee(int group) const { return rounds[group].phase && assignments[rounds[group].number].group == group; }
  bool isAdmitted(Round round) const { return outcome < DELIVERED && (!fenceMessages || round.number == number); }

  // Each of the following steps returns whether it was possible.
  bool moveRegion(int group) {
    if (outcome >= DELIVERED || group == assignments[number].group) return false;
    if (!keepFinalList) outcome = OPEN;
    bool isFinal = outcome == LISTED && passFinalList;
    assignments[++number] = {Byte(group), isFinal ? list : receipts, isFinal};
    return true;
  }

  bool followAssignment(int group, int next) {
    Round& round = rounds[group];
    Assignment assignment = assignments[next];
    if (round.phase ? next <= round.number : assignment.group != group) return false;
    if (isAssignee(group)) previousRounds[group] = round;
    round.number = next;
    if (reopenRound || round.phase == UNSTARTED) round.phase = COLLECTING;
    if (assignment.isFinal && dropUnlisted) round.accepted &= assignment.required;
    return true;
  }

  bool acceptPayload(int group, int site) {
    Round& round = rounds[group];
    Assignment assignment = assignments[round.number];
    if (round.phase != COLLECTING || round.accepted >> site & 1) return false;
    if (assignment.isFinal && !(assignment.required >> site & 1)) return false;
    round.accepted |= 1 << site;
    return true;
  }

  bool sealList(int group) {
    Round& round = rounds[group];
    if (!isAssignee(group) || round.phase != COLLECTING) return false;
    if (awaitRequired && assignments[round.number].required & ~round.accepted) return false;
    round.phase = std::popcount(round.accepted) >= MIN_SITES ? SEALED : REFUSED;
    if (round.phase == SEALED && !commitBeforeSum) sentSums |= 1 << round.accepted;
    if (round.phase == REFUSED && !keepAfterRefusal) deleted |= round.accepted;
    if (round.phase == REFUSED && !groupKeepsPayloads) round.accepted = 0;
    return true;
  }

  bool recordReceipt(Round round, int site) {
    if (!isAdmitted(round) || !((round.accepted & ~receipts) >> site & 1)) return false;
    if (outcome == LISTED && compareReceipts && !(list >> site & 1)) return false;
    receipts |= 1 << site;
    if (!keepAfterReceipt) deleted |= 1 << site;
    return true;
  }

  // The reservation of a summary, whose bytes then leave; or else the region's refusal.
  bool recordDecision(Round round) {
    if (!isAdmitted(round) || round.phase < SEALED) return false;
    if (round.phase == REFUSED) {
      outcome = OMITTED;
      return true;
    }
    if (outcome == LISTED ? list != round.accepted : compareReceipts && receipts & ~round.accepted) return false;
    outcome = LISTED;
    list = round.accepted;
    sentSums |= 1 << list;
    return true;
  }

  // The upload is not fenced, since only the committed list's bytes are accepted.
  bool acceptSummary() {
    if (outcome != LISTED) return false;
    outcome = DELIVERED;
    return true;
  }

  template <class Visitor>
  void visitSuccessors(Visitor visit) const {
    auto tryStep = [&](Step step, auto change) {
      State next = *this;
      if (change(next)) visit(next, step);
    };
    tryStep({"the national tier accepts the summary"}, [&](State& next) { return next.acceptSummary(); });
    for (int group = 0; group < groupCount; group++) {
      if (number < maxMoves) tryStep({"the region moves to group %d", group}, [&](State& next) { return next.moveRegion(group); });
      for (int later = 1; later <= number; later++)
        tryStep({"group %d follows assignment %d", group, later}, [&](State& next) { return next.followAssignment(group, later); });
      tryStep({"group %d seals or refuses", group}, [&](State& next) { return next.sealList(group); });
      for (int site = 0; site < siteCount; site++) {
        if (deleted >> site & 1) continue;
        tryStep({"group %d accepts site %d", group, site}, [&](State& next) { return next.acceptPayload(group, site); });
      }
      for (Round round : {isAssignee(group) ? rounds[group] : Round{}, previousRounds[group]}) {
        tryStep({"the decision of assignment %d arrives", round.number}, [&](State& next) { return next.recordDecision(round); });
        for (int site = 0; site < siteCount; site++)
          tryStep({"site %d gets a receipt under assignment %d", site, round.number},
                  [&](State& next) { return next.recordReceipt(round, site); });
      }
    }
  }

  // Returns whether `group` ends the round once faults stop, if it can get the payloads of `sites`.
  bool canFinish(int group, int sites) const {
    State state = *this;
    state.moveRegion(group);
    state.followAssignment(group, state.number);
    for (int site = 0; site < siteCount; site++)
      if (sites >> site & 1) state.acceptPayload(group, site);
    state.sealList(group);
    return state.recordDecision(state.rounds[group]);
  }

  const char* findViolation() const {
    if (std::popcount(sentSums) > 1) return "twoSums";
    if (outcome == DELIVERED && receipts & ~list) return "omittedReceipt";
    if (checkRefusals && outcome == OMITTED && std::popcount(receipts) >= MIN_SITES) return "refusedReceipts";
    if (!checkProgress || outcome >= DELIVERED) return nullptr;
    int storedSites = 0;
    for (Round round : rounds) storedSites |= round.accepted;
    for (int group = 0; group < groupCount; group++) {
      if (!canFinish(group, getAllSites() & ~deleted)) return "stallWithOneGroup";
      if (!canFinish(group, handOver ? storedSites : 0)) return "stallWithoutSites";
    }
    return nullptr;
  }

  // A fenced message can no longer have an effect.
  void normalize() {
    for (Round& round : previousRounds)
      if (!isAdmitted(round)) round = {};
  }
};

int main(int count, char** arguments) {
#define OPTION(name) {#name, &name}
  parseOptions(count, arguments,
               {OPTION(siteCount), OPTION(groupCount), OPTION(maxMoves), OPTION(checkProgress), OPTION(fenceMessages),
                OPTION(compareReceipts), OPTION(awaitRequired), OPTION(passFinalList), OPTION(keepFinalList),
                OPTION(dropUnlisted), OPTION(commitBeforeSum), OPTION(reopenRound), OPTION(keepAfterReceipt),
                OPTION(keepAfterRefusal), OPTION(groupKeepsPayloads), OPTION(handOver), OPTION(checkRefusals)});
  if (siteCount > 3 || groupCount > GROUP_CAPACITY || maxMoves > ASSIGNMENT_CAPACITY - 2) {
    fputs("expected siteCount <= 3, groupCount <= 3 and maxMoves <= 4\n", stderr);
    return 2;
  }
  State initial{};
  initial.rounds[0].phase = COLLECTING;
  Search<State>().runSearch(initial);
}
