package org.nareva.documents;

import static org.nareva.documents.Documents.require;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.nareva.config.Identity;
import org.nareva.config.Role;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Certificate;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.EpochClaim;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.HolderReport;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReseedOrder;
import org.nareva.protocol.v1.Signed;

/** The key holders' signed reports of their epochs, and the quorum rules over them. */
public final class HolderReports {
  /** The signature domain of a {@code ReseedOrder}. */
  public static final String RESEED_DOMAIN = "nareva.reseed.v1";

  private static final String DOMAIN = "nareva.holder-report.v1";

  /** One of this many holders is honest. */
  public static final int MIN_TRUSTED_COUNT = Roster.KEY_HOLDER_COUNT - Roster.KEY_THRESHOLD + 1;

  private HolderReports() {}

  public static Signed sign(Identity holder, HolderReport report) {
    return holder.sign(DOMAIN, report);
  }

  /** Returns the report of {@code reply} without verifying it. */
  public static HolderReport getReport(HolderReply reply) {
    return Documents.parseBody(HolderReport.parser(), reply.getReport(), "the report");
  }

  public static EpochClaim parseClaim(ByteString claim) {
    return Documents.parse(EpochClaim.parser(), claim, Documents.MAX_SIGNED_SIZE, "the claim");
  }

  public static ReseedOrder verifyReseedOrder(Signed order, Roster roster) {
    ReseedOrder body = Documents.parseBody(ReseedOrder.parser(), order, "the reseed order");
    require(
        RootKey.verifyDocument(roster, RESEED_DOMAIN, order)
            && body.getFederation().equals(roster.getFederation()),
        Reason.INVALID_SIGNATURE,
        "the root key of roster %d did not sign the reseed order",
        roster.getVersion());
    return body;
  }

  /**
   * Returns the report of {@code reply} if it answers {@code claim} and covers the certificate and
   * the sections beside it. The certificate's own signatures are not verified.
   */
  public static HolderReport verifyReply(HolderReply reply, ByteString claim, Roster roster) {
    HolderReport report = verifyReport(reply.getReport(), roster);
    require(
        report.getClaimHash().equals(Hashes.compute(claim))
            && report.getCheckpointHash().equals(computeHash(reply.getCertificate()))
            && Maps.transformValues(reply.getSectionsMap(), Hashes::compute)
                .equals(report.getSectionHashesMap()),
        Reason.MALFORMED,
        "the report of %s does not match the claim, its certificate or its sections",
        report.getHolderId());
    return report;
  }

  /** Returns the {@code checkpoint_hash} of a holder that stores {@code certificate}. */
  public static ByteString computeHash(Certificate certificate) {
    return certificate.getCheckpoint().isEmpty()
        ? ByteString.EMPTY
        : Hashes.compute(certificate.getCheckpoint());
  }

  /** Verifies reports of distinct holders. */
  public static List<HolderReport> verifyReports(List<Signed> documents, Roster roster) {
    List<HolderReport> reports =
        documents.stream()
            .limit(Roster.KEY_HOLDER_COUNT)
            .map(document -> verifyReport(document, roster))
            .toList();
    require(
        reports.stream().map(HolderReport::getHolderId).distinct().count() == documents.size(),
        Reason.MALFORMED,
        "the %d reports are not of distinct key holders",
        documents.size());
    return reports;
  }

  public static Certificate selectHighestCertificate(List<HolderReply> replies) {
    return replies.stream()
        .map(HolderReply::getCertificate)
        .max(Comparator.comparing(Certificates::getCheckpoint, Certificates.ORDER))
        .orElse(Certificate.getDefaultInstance());
  }

  public static boolean isEmpty(HolderReport report) {
    return !report.getJoinNonce().isEmpty();
  }

  public static List<String> listEmptyIds(Collection<HolderReport> reports) {
    return reports.stream().filter(HolderReports::isEmpty).map(HolderReport::getHolderId).toList();
  }

  /** Returns the highest epoch that 5 holders have reached, or -1 if fewer count. */
  public static long getEstablishedEpoch(Collection<HolderReport> reports) {
    return selectHighest(reports, HolderReport::getEpoch, Roster.KEY_THRESHOLD);
  }

  /**
   * Returns the highest epoch that may be claimed, or 0: the successor of an established one, or
   * one that an honest holder has reached. So no epoch is used before its predecessor is fenced.
   */
  public static long getClaimableEpoch(Collection<HolderReport> reports) {
    return Math.max(
        getEstablishedEpoch(reports) + 1,
        selectHighest(reports, HolderReport::getEpoch, MIN_TRUSTED_COUNT));
  }

  /**
   * Returns the highest round for which an honest holder has issued a key. Any 5 reports include 3
   * of the 5 holders whose keys a spec names.
   */
  public static long getKeyRound(Collection<HolderReport> reports) {
    return Math.max(0, selectHighest(reports, HolderReport::getKeyRound, MIN_TRUSTED_COUNT));
  }

  /**
   * Returns the last epoch in which a holder of {@code grants} was seeded. A false report counts as
   * at most the previous epoch, so a holder that inherits it is not affected for long.
   */
  public static long getSeedEpoch(Collection<HolderReport> grants) {
    long limit = getEstablishedEpoch(grants) - 1;
    return grants.stream()
        .mapToLong(grant -> Math.min(grant.getSeedEpoch(), limit))
        .reduce(0, Math::max);
  }

  /**
   * Returns whether a record that only former national keys signed may be endorsed: an honest
   * holder was seeded after the highest certificate, or that certificate is of this record.
   *
   * @param replies of distinct holders, with verified certificates
   */
  public static boolean permitsAdoption(List<HolderReply> replies, ByteString recordHash) {
    List<HolderReport> reports = replies.stream().map(HolderReports::getReport).toList();
    Checkpoint highest = Certificates.getCheckpoint(selectHighestCertificate(replies));
    return getEstablishedEpoch(reports) >= 0
        && (highest.getRecordHash().equals(recordHash)
            || highest.getEpoch()
                <= selectHighest(reports, HolderReport::getSeedEpoch, MIN_TRUSTED_COUNT));
  }

  /** Returns whether 5 holders have never stored a certificate, as before the first version. */
  public static boolean isUnseeded(Collection<HolderReport> reports) {
    return reports.size() >= Roster.KEY_THRESHOLD
        && reports.stream().allMatch(report -> report.getCheckpointHash().isEmpty());
  }

  /** Returns the highest value that {@code count} holders reach, or -1. Empty ones do not count. */
  private static long selectHighest(
      Collection<HolderReport> reports, Function<HolderReport, Long> getValue, int count) {
    return reports.stream()
        .filter(report -> !isEmpty(report))
        .map(getValue)
        .sorted(Comparator.reverseOrder())
        .skip(count - 1L)
        .findFirst()
        .orElse(-1L);
  }

  private static HolderReport verifyReport(Signed document, Roster roster) {
    HolderReport report = Documents.parseBody(HolderReport.parser(), document, "the report");
    Documents.requireSignature(
        Documents.getMember(
            roster, report.getHolderId(), Role.KEY_HOLDER, Reason.INVALID_SIGNATURE),
        DOMAIN,
        document);
    require(
        report.getFederation().equals(roster.getFederation()),
        Reason.INVALID_SIGNATURE,
        "the report belongs to federation %s",
        Documents.quote(report.getFederation()));
    return report;
  }
}
