package org.nareva.client;

import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.nareva.config.CertificateExpiry;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.ReplicaStatus;

/** The outcome of one {@link NodeProber} request. Each server's id is in one of the three maps. */
public record NodeStatuses(
    Roster roster,
    Map<String, ReplicaStatus> replicas,
    Map<String, KeyHolderStatus> holders,
    Map<String, ProbeFailure> failures) {
  /** Returns why the server {@code id} did not answer. */
  public ProbeFailure getFailure(String id) {
    return Objects.requireNonNull(failures.get(id), id);
  }

  /**
   * Returns the status of the leader of {@code group}, or else the one with the highest applied
   * index.
   */
  public Optional<ReplicaStatus> findNewest(List<Member> group) {
    return group.stream()
        .flatMap(member -> Stream.ofNullable(replicas.get(member.id())))
        .filter(status -> status.getJoinRefusal().isEmpty())
        .max(
            Comparator.comparing(ReplicaStatus::getLeader)
                .thenComparingLong(ReplicaStatus::getAppliedIndex));
  }

  /** As {@link #findNewest}, with an empty status if no replica answered. */
  public ReplicaStatus getNewest(String groupId) {
    return findNewest(roster.getReplicas(groupId)).orElse(ReplicaStatus.getDefaultInstance());
  }

  /** Returns the standby to which the national tier has assigned a region, if it answers for it. */
  public Optional<String> findStandbyId(String regionId) {
    return Optional.ofNullable(getNewest(Roster.NATIONAL_GROUP).getStandbyIdsMap().get(regionId))
        .filter(standbyId -> getNewest(standbyId).containsAdoptedRegions(regionId));
  }

  /** Returns the status of a region's sites, from the group that serves them. */
  public ReplicaStatus getAssigneeStatus(String regionId) {
    return findStandbyId(regionId)
        .map(id -> getNewest(id).getAdoptedRegionsOrThrow(regionId))
        .orElseGet(() -> getNewest(regionId));
  }

  /** Returns false if the state of a {@code national} replica may lag, or be a backup's. */
  public static boolean isCurrent(ReplicaStatus national) {
    return national.getLeader() && national.getRecoveryProgress().isEmpty();
  }

  public static String describeState(ReplicaStatus status) {
    if (!status.getJoinRefusal().isEmpty()) {
      return "refused";
    }
    if (status.getDiskFailed()) {
      return "disk failed";
    }
    if (status.getLeader()) {
      return "leader";
    }
    if (status.getIsolated()) {
      return "isolated";
    }
    return status.getReady()
        ? "follower"
        : status.getFailedStepsCount() > 0 ? "failing" : "starting";
  }

  /** Returns the key holders that have the national tier's roster, by id. No other issues a key. */
  public Map<String, KeyHolderStatus> getCurrentHolders() {
    long rosterVersion = getNewest(Roster.NATIONAL_GROUP).getRosterVersion();
    return Maps.filterValues(holders, holder -> holder.getRosterVersion() >= rosterVersion);
  }

  /**
   * Returns the current key holders that have their checkpoint, can write it and answer the
   * national leader, by id.
   */
  public Map<String, KeyHolderStatus> getUsableHolders() {
    List<String> unreachableIds = listUnreachableHolderIds();
    return Maps.filterEntries(
        getCurrentHolders(),
        entry ->
            !unreachableIds.contains(entry.getKey())
                && !entry.getValue().getIsEmpty()
                && !entry.getValue().getHasFailedDisk());
  }

  /** Returns the key holders from which the national leader gets no answer. */
  public List<String> listUnreachableHolderIds() {
    return getNewest(Roster.NATIONAL_GROUP).getDetails().getUnreachableHoldersList();
  }

  /** Returns the replicas' HTTPS certificates that need renewal, the earliest first. */
  public List<CertificateExpiry> listExpiringCertificates(Instant now) {
    return replicas.entrySet().stream()
        .filter(entry -> entry.getValue().getHttpsCertificate().getExpiry() > 0)
        .map(
            entry ->
                new CertificateExpiry(
                    entry.getKey(),
                    Instant.ofEpochSecond(
                        Math.min(
                            entry.getValue().getHttpsCertificate().getExpiry(),
                            CertificateExpiry.NEVER.getEpochSecond()))))
        .filter(expiry -> expiry.needsRenewal(now))
        .sorted(
            Comparator.comparing(CertificateExpiry::time)
                .thenComparing(CertificateExpiry::memberId))
        .toList();
  }
}
