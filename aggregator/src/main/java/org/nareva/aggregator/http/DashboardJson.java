package org.nareva.aggregator.http;

import com.google.common.base.Ascii;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.nareva.aggregator.state.OpeningPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.EndedRound;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.NodeStatuses;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The dashboard's data. Where a region's reply and the national state differ, the state wins. */
record DashboardJson(
    Roster roster, GroupState state, NodeStatuses replies, ValidationScores.Scores scores) {
  private static final int MAX_REFUSAL_COUNT = 200;
  private static final int MAX_TEXT_LENGTH = 300;

  /** A refusal by {@code group} of {@code subject}, which is empty for a whole round. */
  private record RefusalRow(long round, String group, String subject, Refusal refusal) {}

  ObjectNode createTree(long nowMillis) {
    ObjectNode json =
        JsonMapper.shared()
            .createObjectNode()
            .put("federation", roster.getFederation())
            .put("site_count", roster.getSites().size())
            .put("latest_version", Math.max(0, state.getVersionsCount() - 1))
            .put("pause_cause", state.getPauseCause())
            .put("finish_cause", OpeningPolicy.findFinishCause(state, roster).orElse(""))
            .put("key_threshold", Roster.KEY_THRESHOLD)
            .put("validation_problem", scores.problem());
    state.getBarredSitesList().forEach(json.putArray("barred_sites")::add);
    ArrayNode certificates = json.putArray("certificate_warnings");
    replies
        .expiringCertificates()
        .forEach(expiry -> certificates.add(expiry.describeState(Instant.ofEpochMilli(nowMillis))));
    addRound(json.putObject("round"), nowMillis);
    addBudget(json.putObject("budget"));
    ArrayNode regions = json.putArray("regions");
    roster.getRegionIds().forEach(id -> addRegion(regions.addObject(), id));
    addReplicas(json.putArray("national"), Roster.NATIONAL_GROUP);
    ArrayNode holders = json.putArray("key_holders");
    for (Member holder : roster.getKeyHolders()) {
      boolean isUp = replies.holders().containsKey(holder.id());
      holders
          .addObject()
          .put("id", holder.id())
          .put("state", isUp ? "up" : describeFailure(holder));
    }
    addRefusals(json.putArray("refusals"));
    addSeries(json);
    return json;
  }

  private void addRound(ObjectNode json, long nowMillis) {
    Round round = state.getRound();
    json.put("number", round.getNumber())
        .put("phase", round.getPhase().name())
        .put("refused", round.hasRefusal());
    if (Rounds.isInProgress(round)) {
      json.put("elapsed_s", Math.max(0, nowMillis - state.getHistory().getOpenedAtMillis()) / 1e3);
    }
    if (!round.getSpec().isEmpty()) {
      json.put("floor", Rounds.parseSpec(round).getFloor());
    }
  }

  private void addBudget(ObjectNode json) {
    Budget budget = roster.getSettings().budget();
    long spent = state.getHistory().getHighestTotalSpent();
    json.put("epsilon_cap", budget.epsilon())
        .put("epsilon_spent", Accountant.computeEpsilonForUnits(spent, budget.delta()))
        .put("planned_releases", budget.plannedRounds())
        .put("remaining_releases", Math.max(0, budget.getCap() - spent) / budget.getAllowance());
  }

  private void addRegion(ObjectNode json, String id) {
    Round round = state.getRound();
    Child child =
        round.getChildrenList().stream()
            .filter(each -> each.getId().equals(id))
            .findAny()
            .orElse(Child.getDefaultInstance());
    ReplicaStatus live =
        replies
            .findNewest(roster.getReplicas(id))
            .filter(status -> status.getView().getRound() == round.getNumber())
            .orElse(ReplicaStatus.getDefaultInstance());
    json.put("id", id)
        .put("site_count", roster.getSites(id).size())
        .put("checked_in", Math.max(child.getCheckedInSiteCount(), live.getCheckedInSites()))
        .put(
            "accepted",
            child.hasOffer() ? child.getOffer().getHeadersCount() : live.getAcceptedChildren())
        .put("state", describeProgress(child, live.getView().getPhase()));
    addReplicas(json.putArray("replicas"), id);
  }

  private String describeProgress(Child child, Phase regionalPhase) {
    if (child.getAccepted()) {
      return "delivered";
    }
    if (child.hasRefusal()) {
      return "refused";
    }
    return switch (state.getRound().getPhase()) {
      case PHASE_OPEN -> "checking in";
      case PHASE_COLLECTING, PHASE_DEADLINE_PASSED ->
          child.hasOffer() || regionalPhase == Phase.PHASE_SEALED ? "sending" : "collecting";
      case PHASE_SEALED, PHASE_ENDED -> child.getId().isEmpty() ? "idle" : "left out";
      case PHASE_IDLE, UNRECOGNIZED -> "idle";
    };
  }

  private void addReplicas(ArrayNode json, String groupId) {
    for (Member member : roster.getReplicas(groupId)) {
      ReplicaStatus status = replies.replicas().get(member.id());
      String health = status == null ? describeFailure(member) : NodeStatuses.describeState(status);
      json.addObject().put("id", member.id()).put("state", health);
    }
  }

  private String describeFailure(Member server) {
    return switch (replies.getFailure(server.id()).state()) {
      case DOWN, UNREACHABLE -> "unreachable";
      case EXPIRED -> "expired";
      case OUTDATED -> "outdated";
      case UNKNOWN -> "unknown";
    };
  }

  /** Lists the newest rounds first, and in a round the national refusals first. */
  private void addRefusals(ArrayNode json) {
    Stream<RefusalRow> national =
        state.getRecentRoundsList().stream()
            .flatMap(
                result ->
                    Stream.concat(
                        result.hasRefusal()
                            ? Stream.of(
                                new RefusalRow(
                                    result.getRound(),
                                    Roster.NATIONAL_GROUP,
                                    "",
                                    result.getRefusal()))
                            : Stream.empty(),
                        listRefusedChildren(Roster.NATIONAL_GROUP, result)));
    Round round = state.getRound();
    Stream<RefusalRow> live =
        round.getChildrenList().stream()
            .filter(child -> Rounds.isInProgress(round) && child.hasRefusal())
            .map(
                child ->
                    new RefusalRow(
                        round.getNumber(),
                        Roster.NATIONAL_GROUP,
                        child.getId(),
                        child.getRefusal()));
    Stream<RefusalRow> regional =
        roster.getRegionIds().stream()
            .flatMap(
                id ->
                    replies.findNewest(roster.getReplicas(id)).stream()
                        .flatMap(status -> status.getRecentRoundsList().stream())
                        .filter(result -> result.getRound() <= round.getNumber())
                        .flatMap(result -> listRefusedChildren(id, result)));
    Stream.concat(Stream.concat(live, national), regional)
        .sorted(Comparator.comparingLong(RefusalRow::round).reversed())
        .limit(MAX_REFUSAL_COUNT)
        .forEach(
            row ->
                json.addObject()
                    .put("round", row.round())
                    .put("group", row.group())
                    .put("subject", Ascii.truncate(row.subject(), MAX_TEXT_LENGTH, "..."))
                    .put("reason", row.refusal().getReason().name())
                    .put(
                        "detail",
                        Ascii.truncate(row.refusal().getDetail(), MAX_TEXT_LENGTH, "...")));
  }

  private static Stream<RefusalRow> listRefusedChildren(String groupId, RoundResult result) {
    Map<String, Refusal> sorted = new TreeMap<>(result.getRefusedChildrenMap());
    return sorted.entrySet().stream()
        .map(entry -> new RefusalRow(result.getRound(), groupId, entry.getKey(), entry.getValue()));
  }

  private void addSeries(ObjectNode json) {
    ArrayNode history = json.putArray("history");
    List<EndedRound> rounds = state.getHistory().getRoundsList();
    for (EndedRound round : rounds) {
      history
          .addObject()
          .put("round", round.getRound())
          .put("version", round.getVersion())
          .put("site_count", round.getSiteCount())
          .put("duration_s", round.getDurationMillis() / 1e3);
    }
    ArrayNode auc = json.putArray("auc");
    scores
        .aucByVersion()
        .forEach((version, value) -> auc.addObject().put("version", version).put("auc", value));
  }
}
