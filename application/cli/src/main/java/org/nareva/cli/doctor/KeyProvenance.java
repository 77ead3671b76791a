package org.nareva.cli.doctor;

import java.util.ArrayList;
import java.util.List;
import org.nareva.config.KeyOrigin;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;

/** Says whose private keys were made by someone else, as far as one node can know. */
public record KeyProvenance(NodeConfig config, KeyOrigin ownOrigin) {
  private static final int MAX_LISTED_ID_COUNT = 7;

  /** Two sets of 5 holders share 3, so with 3 cheating ones two manifests can be unmasked. */
  private static final int MIN_COLLUDING_HOLDER_COUNT =
      2 * Roster.KEY_THRESHOLD - Roster.KEY_HOLDER_COUNT;

  public KeyProvenance(NodeConfig config) {
    this(config, config.readKeyOrigin());
  }

  /** Returns one result each for this node, the key holders, all other members and the root. */
  List<Diagnosis> checkOrigins() {
    Member self = config.getSelf();
    Roster roster = config.getRoster();
    List<Member> others =
        roster.getMembers().stream()
            .filter(member -> member.role() != Role.KEY_HOLDER && !member.id().equals(self.id()))
            .toList();
    return List.of(
        checkMembers("this node's keys", List.of(self)),
        checkMembers("key holders' keys", roster.getKeyHolders()),
        checkMembers("other members' keys", others),
        checkRootKey());
  }

  /** Returns a section of the privacy report. */
  public String renderSection() {
    StringBuilder text = new StringBuilder("## Who made the keys\n\n");
    for (Diagnosis result : checkOrigins()) {
      text.append("- Origin of %s: %s.\n".formatted(result.subject(), result.detail()));
    }
    List<Member> holders = config.getRoster().getKeyHolders();
    int provisionedCount = listIds(holders, KeyOrigin.INIT).size();
    if (provisionedCount + listIds(holders, KeyOrigin.UNKNOWN).size()
        >= MIN_COLLUDING_HOLDER_COUNT) {
      text.append(
          "\n**Warning: one party %s had the keys of %d or more key holders.**\n"
              .formatted(
                  provisionedCount >= MIN_COLLUDING_HOLDER_COUNT ? "has" : "may have",
                  MIN_COLLUDING_HOLDER_COUNT));
    }
    return text.append(
            """

            Whoever ran `init` can act as each member whose keys it made, so count those members as
            one party in the table above. A roster shows which command made a key, not who ran it:
            the consortium must confirm each request with its sender.
            """)
        .toString();
  }

  /** A member's keys from {@code init} imply a root key from it, also in format 1. */
  private Diagnosis checkRootKey() {
    String subject = "root key";
    Roster roster = config.getRoster();
    if (roster.getRootKeyOrigin() == KeyOrigin.ENROLMENT) {
      return Diagnosis.pass(subject, "from 'nareva roster keygen'");
    }
    boolean isFromInit =
        roster.getRootKeyOrigin() == KeyOrigin.INIT
            || !listIds(roster.getMembers(), KeyOrigin.INIT).isEmpty();
    return Diagnosis.warn(
        subject,
        isFromInit
            ? "made by whoever ran 'nareva init', who can replace any member with a copy of it; 'nareva roster sign --new-root-key' replaces it"
            : "unknown; ask the consortium whether 'nareva roster keygen' or 'nareva init' made it");
  }

  private Diagnosis checkMembers(String subject, List<Member> members) {
    List<String> provisionedIds = listIds(members, KeyOrigin.INIT);
    List<String> unknownIds = listIds(members, KeyOrigin.UNKNOWN);
    List<String> findings = new ArrayList<>();
    if (!provisionedIds.isEmpty()) {
      findings.add(
          "made elsewhere, by whoever ran 'nareva init', for %s; replace them with 'nareva enrol rekey'"
              .formatted(formatIds(provisionedIds)));
    }
    if (!unknownIds.isEmpty()) {
      findings.add(
          "unknown for %s, which were listed in roster format 1; ask for the output of their 'nareva doctor'"
              .formatted(formatIds(unknownIds)));
    }
    return findings.isEmpty()
        ? Diagnosis.pass(subject, "every key in use is from 'nareva enrol'")
        : Diagnosis.warn(subject, String.join("; ", findings));
  }

  private List<String> listIds(List<Member> members, KeyOrigin origin) {
    return members.stream().filter(member -> getOrigin(member) == origin).map(Member::id).toList();
  }

  /**
   * A first roster is either that of {@code init} or signed from requests, so it has one origin.
   */
  private KeyOrigin getOrigin(Member member) {
    KeyOrigin origin = member.keyMetadata().origin();
    return origin == KeyOrigin.UNKNOWN
            && (member.id().equals(config.getSelf().id()) || config.getRoster().getVersion() == 1)
        ? ownOrigin
        : origin;
  }

  private static String formatIds(List<String> ids) {
    int omittedCount = ids.size() - MAX_LISTED_ID_COUNT;
    return omittedCount <= 0
        ? String.join(", ", ids)
        : String.join(", ", ids.subList(0, MAX_LISTED_ID_COUNT)) + " and " + omittedCount + " more";
  }
}
