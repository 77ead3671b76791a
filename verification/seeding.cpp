// The first start and the reseed of 7 key holders (Seeding.java, HolderCheckpoint.java).
//
// Each option is an argument NAME=INTEGER. The defaults are the product's rules. The output is a shortest
// counterexample, if there is one, then the violation and the state count. A set of nodes prints as a bit mask.
//
// Violations:
//   omission     A leader completes its recovery with fewer versions than a region stores.
//   secondStart  Holders are seeded with no order since the last loss, although a version was served. With
//                restoredMarkers, only if a disk still has that version.
//
// Abstractions:
// - A chain is its length, and there is one honest leader at a time. Rivals and dishonest holders are in
//   checkpoint.cpp.
// - A claim, a seeding of any of the empty holders, and a certificate's arrival at any of the holders are one step
//   each. The leader can crash between any two steps, and its successor has the log or an empty one.
// - A loss empties any holders and regions at once. No region is waived, and no holder is omitted from a reseed.
#include <bit>

#include "search.h"

// Bounds and faults.
int maxEpoch = 2, maxCount = 2, maxLosses = 1;
int readOnly = 0;         // No holder can delete its marker.
int restoredMarkers = 0;  // A loss brings the markers of the emptied holders back.

// Rules of the product.
int storedSeed = 1;      // Holders store the epoch of their seeding. With 0, only the seeding leader knows of it.
int consumedMarker = 1;  // A marker counts only if the holder has deleted it.
int startHolders = 7;    // A first start needs the answers of this many holders,
int startRegions = 3;    // and of this many regions.

constexpr int HOLDER_COUNT = 7, QUORUM = 5, REGION_COUNT = 3;
constexpr unsigned ALL_HOLDERS = (1 << HOLDER_COUNT) - 1, ALL_REGIONS = (1 << REGION_COUNT) - 1;

enum Status : Byte { EMPTY, FIRST_START, READY };

struct Holder {
  Byte status, epoch, seedEpoch, storedEpoch, storedCount;

  auto operator<=>(const Holder&) const = default;
};

// What some holders report together.
struct Reports {
  unsigned readyMask = 0;
  int firstStartCount = 0;
  Holder highest{READY, 0, 0, 0, 0};
};

enum Phase : Byte { DOWN, SURVEYING, CONFIRMED };
enum Violation : Byte { NONE, OMISSION, SECOND_START };

template <class Visitor>
void visitSubsets(unsigned mask, Visitor visit) {
  for (unsigned subset = mask; subset; subset = (subset - 1) & mask) visit(subset);
}

struct State {
  Holder holders[HOLDER_COUNT];
  Byte regionCounts[REGION_COUNT];
  Byte phase, epoch, count, logCount, hasSeeded;  // The leader's. logCount versions are known to be served.
  Byte wasServed, hasOrder, lossCount, violation;

  void normalize() {
    std::sort(holders, holders + HOLDER_COUNT);
    std::sort(regionCounts, regionCounts + REGION_COUNT);
  }

  // Of adjacent equal holders, a subset need include only the first ones.
  template <class Visitor>
  void visitHolderSets(unsigned mask, Visitor visit) const {
    unsigned equalMask = 0;
    for (int index = 1; index < HOLDER_COUNT; index++)
      if (holders[index] == holders[index - 1] && (mask >> (index - 1) & 1)) equalMask |= 1 << index;
    visitSubsets(mask, [&](unsigned subset) {
      if (!(subset & equalMask & ~(subset << 1))) visit(subset);
    });
  }

  Reports readReports(unsigned mask) const {
    Reports reports;
    Holder& highest = reports.highest;
    for (int index = 0; index < HOLDER_COUNT; index++) {
      const Holder& holder = holders[index];
      if (!(mask >> index & 1)) continue;
      reports.firstStartCount += holder.status == FIRST_START;
      if (holder.status != READY) continue;
      reports.readyMask |= 1 << index;
      highest.epoch = std::max(highest.epoch, holder.epoch);
      highest.seedEpoch = std::max(highest.seedEpoch, holder.seedEpoch);
      if (std::pair(holder.storedEpoch, holder.storedCount) > std::pair(highest.storedEpoch, highest.storedCount))
        highest.storedEpoch = holder.storedEpoch, highest.storedCount = holder.storedCount;
    }
    return reports;
  }

  Byte getRegionalCount() const { return *std::max_element(regionCounts, regionCounts + REGION_COUNT); }

  template <class Change>
  State changeHolders(unsigned mask, Change change) const {
    State next = *this;
    for (int index = 0; index < HOLDER_COUNT; index++)
      if (mask >> index & 1) change(next.holders[index]);
    return next;
  }

  State seedHolders(unsigned mask, Holder source) const {
    source.seedEpoch = source.epoch;
    State next = changeHolders(mask, [&](Holder& holder) { holder = source; });
    next.hasSeeded = !storedSeed;
    return next;
  }

  void confirmTerm() {
    phase = CONFIRMED;
    if (count < getRegionalCount()) violation = OMISSION;
  }

  template <class Visitor>
  void visitSeedings(Visitor visit) const {
    Reports all = readReports(ALL_HOLDERS);
    if (std::popcount(all.readyMask) < QUORUM)
      visitHolderSets(ALL_HOLDERS & ~all.readyMask, [&](unsigned seeded) {
        State next = seedHolders(seeded, all.highest);
        next.hasOrder = 1;
        visit(next, {"the root's order seeds holders %x", int(seeded)});
      });
    if (logCount || std::count(regionCounts, regionCounts + REGION_COUNT, 0) < startRegions) return;
    visitHolderSets(ALL_HOLDERS, [&](unsigned answering) {
      Reports reports = readReports(answering);
      if (std::popcount(answering) < startHolders || reports.highest.storedCount ||
          std::popcount(reports.readyMask) + reports.firstStartCount < QUORUM)
        return;
      visitSubsets(answering & ~reports.readyMask, [&](unsigned seeded) {
        State next = seedHolders(seeded, {READY, 0, 0, 0, 0});
        if (wasServed && !hasOrder && (!restoredMarkers || all.highest.storedCount || getRegionalCount()))
          next.violation = SECOND_START;
        visit(next, {"holders %x answer, and a first start seeds %x", int(answering), int(seeded)});
      });
    });
  }

  template <class Visitor>
  void visitClaims(Visitor visit) const {
    unsigned readyMask = readReports(ALL_HOLDERS).readyMask;
    visitHolderSets(readyMask, [&](unsigned granting) {
      Holder source = readReports(granting).highest;
      if (std::popcount(granting) != QUORUM || ++source.epoch > maxEpoch) return;
      State claimed = changeHolders(granting, [&](Holder& holder) { holder.epoch = source.epoch; });
      claimed.phase = SURVEYING;
      claimed.epoch = source.epoch;
      claimed.count = std::max(logCount, source.storedCount);
      if (storedSeed ? source.storedEpoch > source.seedEpoch : source.storedCount && !hasSeeded) claimed.confirmTerm();
      visit(claimed, {"holders %x grant epoch %d", int(granting), source.epoch});
      visitHolderSets(ALL_HOLDERS & ~readyMask, [&](unsigned joining) {
        visit(claimed.changeHolders(joining, [&](Holder& holder) { holder = source; }),
              {"holders %x grant epoch %d, and %x join", int(granting), source.epoch, int(joining)});
      });
    });
  }

  template <class Visitor>
  void visitCertificates(Visitor visit) const {
    unsigned acceptingMask = 0;
    for (int index = 0; index < HOLDER_COUNT; index++)
      if (holders[index].status == READY && holders[index].epoch <= epoch) acceptingMask |= 1 << index;
    if (std::popcount(acceptingMask) < QUORUM) return;
    for (int length = std::max<int>(1, count); length <= std::min(count + 1, maxCount); length++)
      visitHolderSets(acceptingMask, [&](unsigned storing) {
        State next = changeHolders(storing, [&](Holder& holder) {
          holder.epoch = holder.storedEpoch = epoch;
          holder.storedCount = length;
        });
        next.count = length;
        if (std::popcount(storing) >= QUORUM) next.logCount = length, next.wasServed = 1;
        visit(next, {"holders %x store a certificate of %d versions", int(storing), length});
      });
  }

  template <class Visitor>
  void visitSuccessors(Visitor visitor) const {
    auto visit = [&](const State& next, Step step) { visitor(next, step); };
    State crashed = *this;
    crashed.phase = DOWN;
    crashed.epoch = crashed.count = crashed.hasSeeded = 0;
    visit(crashed, {"the leader crashes"});
    crashed.logCount = 0;
    visit(crashed, {"the national group loses its disks"});
    if (phase == DOWN) {
      visitSeedings(visit);
      visitClaims(visit);
    } else if (phase == SURVEYING) {
      State next = *this;
      next.count = std::max(count, getRegionalCount());
      next.logCount = std::max(logCount, getRegionalCount());
      next.hasSeeded = 0;
      next.confirmTerm();
      visit(next, {"the leader adopts the regions' %d versions", getRegionalCount()});
    } else {
      visitCertificates(visit);
      for (int index = 0; index < REGION_COUNT; index++) {
        State next = *this;
        next.regionCounts[index] = std::max(regionCounts[index], logCount);
        visit(next, {"region %d stores %d versions", index, logCount});
      }
    }
    if (phase != DOWN || lossCount == maxLosses) return;
    Byte status = restoredMarkers || (readOnly && !consumedMarker) ? FIRST_START : EMPTY;
    visitHolderSets(ALL_HOLDERS, [&](unsigned emptied) {
      for (unsigned regionMask = 0; regionMask <= ALL_REGIONS; regionMask++) {
        State next = changeHolders(emptied, [&](Holder& holder) { holder = {status, 0, 0, 0, 0}; });
        for (int index = 0; index < REGION_COUNT; index++)
          if (regionMask >> index & 1) next.regionCounts[index] = 0;
        next.lossCount++;
        next.hasOrder = 0;
        visit(next, {"holders %x and regions %x lose their disks", int(emptied), int(regionMask)});
      }
    });
  }

  const char* findViolation() const {
    return violation == NONE ? nullptr : violation == OMISSION ? "omission" : "secondStart";
  }
};

int main(int count, char** arguments) {
#define OPTION(name) {#name, &name}
  parseOptions(count, arguments,
               {OPTION(maxEpoch), OPTION(maxCount), OPTION(maxLosses), OPTION(readOnly), OPTION(restoredMarkers),
                OPTION(storedSeed), OPTION(consumedMarker), OPTION(startHolders), OPTION(startRegions)});
  State initial{};
  for (Holder& holder : initial.holders) holder.status = readOnly && consumedMarker ? EMPTY : FIRST_START;
  Search<State>().runSearch(initial);
}
