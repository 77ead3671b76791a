package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.nareva.config.Identity;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.HolderSpend;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRequest;

/**
 * The key holders' signed answers about one site's spend.
 *
 * <p>Unmasking needs the share sums of at least 3 honest holders, each of which has stored the
 * manifest's headers. Any 5 answers omit only 2 holders, so one of them shows that release or a
 * later one. Dishonest holders cannot outvote it, because the site has signed the header.
 */
public final class HolderAnswers {
  /** Orders Header documents by their total, and then by their round. */
  public static final Comparator<Signed> HEADER_ORDER =
      Comparator.comparing(
          SiteHeader::parse,
          Comparator.comparingLong(Header::getTotalSpent).thenComparingLong(Header::getRound));

  private static final String DOMAIN = "nareva.holder-spend.v1";

  private HolderAnswers() {}

  public static Signed sign(
      Identity holder, Roster roster, SpendRequest request, Optional<Signed> header) {
    HolderSpend.Builder answer =
        HolderSpend.newBuilder()
            .setHolderId(holder.getId())
            .setFederation(roster.getFederation())
            .setRequest(request);
    header.ifPresent(answer::setHeader);
    return holder.sign(DOMAIN, answer.build());
  }

  /** Refuses {@code document} unless a holder of {@code roster} signed it for {@code request}. */
  public static HolderSpend verifyAnswer(Signed document, SpendRequest request, Roster roster) {
    HolderSpend answer = Documents.parseBody(HolderSpend.parser(), document, "the answer");
    Documents.requireSignature(
        Documents.getMember(
            roster, answer.getHolderId(), Role.KEY_HOLDER, Reason.INVALID_SIGNATURE),
        DOMAIN,
        document);
    require(
        answer.getFederation().equals(roster.getFederation())
            && answer.getRequest().equals(request),
        Reason.INVALID_SIGNATURE,
        "the answer of %s is for another request",
        answer.getHolderId());
    return answer;
  }

  /**
   * Returns the {@link #selectHighestHeader highest header} in the valid {@code documents}.
   *
   * @throws RefusedException unless 5 holders have answered {@code request}
   */
  public static Optional<Signed> findHighestHeader(
      List<Signed> documents, SpendRequest request, Roster roster, Predicate<Signed> isAuthentic) {
    Map<String, Signed> headersByHolder = new HashMap<>();
    for (Signed document : documents) {
      try {
        HolderSpend answer = verifyAnswer(document, request, roster);
        headersByHolder.put(answer.getHolderId(), answer.getHeader());
      } catch (RefusedException _) {
        // The holder may have renewed its keys in a roster that the site lacks.
      }
    }
    require(
        headersByHolder.size() >= Roster.KEY_THRESHOLD,
        Reason.TOO_FEW_KEY_HOLDERS,
        "%d key holders of roster %d have confirmed the site's spend; %d are required",
        headersByHolder.size(),
        roster.getVersion(),
        Roster.KEY_THRESHOLD);
    return selectHighestHeader(
        headersByHolder.values().stream()
            .filter(header -> findSiteId(header).equals(Optional.of(request.getSiteId())))
            .toList(),
        isAuthentic);
  }

  /**
   * Returns the highest of distinct holders' {@code headers} of one site that is authentic, or that
   * an honest holder must have reported. A roster need not list the key that signed it.
   */
  public static Optional<Signed> selectHighestHeader(
      Collection<Signed> headers, Predicate<Signed> isAuthentic) {
    return headers.stream()
        .sorted(HEADER_ORDER.reversed())
        .filter(
            header ->
                Collections.frequency(headers, header) >= HolderReports.MIN_TRUSTED_COUNT
                    || isAuthentic.test(header))
        .findFirst();
  }

  /** Returns empty for a malformed header, which a dishonest holder may report. */
  public static Optional<String> findSiteId(Signed header) {
    try {
      return Optional.of(SiteHeader.parse(header).getSiteId());
    } catch (RefusedException _) {
      return Optional.empty();
    }
  }
}
