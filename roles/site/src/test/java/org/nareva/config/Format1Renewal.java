package org.nareva.config;

/** Signs a renewal that omits the replaced key, as in format 1. {@link RosterDraft} cannot. */
public final class Format1Renewal {
  private Format1Renewal() {}

  public static Roster signRoster(RootKey root, Roster previous, Member renewed) {
    return root.signRoster(
        previous.getFederation(),
        previous.getVersion() + 1,
        previous.getSettings(),
        previous.getMembers().stream()
            .map(member -> member.id().equals(renewed.id()) ? renewed : member)
            .toList());
  }
}
