package org.nareva.aggregator.http;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.RoundHistory;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.EndedRound;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.status.FederationStatus;
import org.nareva.client.status.SiteStatus;
import org.nareva.config.Optimizer;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.documents.Versions;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.SiteHistory;
import org.nareva.protocol.v1.Version;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The dashboard's data. Where a region's reply and the national state differ, the state wins,
 * except over a higher spend.
 *
 * @param isCurrent {@code state} had every commit when it was read, which was before {@code status}
 */
record DashboardJson(
    Roster roster,
    GroupState state,
    boolean isCurrent,
    FederationStatus status,
    ValidationScores.Scores scores) {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .build();

  ObjectNode createTree() {
    ObjectNode json =
        MAPPER.valueToTree(
            Map.of(
                "problems",
                status.problems(),
                "timeline",
                status.timeline(),
                "national",
                status.getNationalGroup().replicas(),
                "key_holders",
                status.keyHolders(),
                "recent_rounds",
                status.getNationalGroup().recentRounds(),
                "tasks",
                status.tasks(),
                "sites",
                status.sites()));
    json.put("federation", roster.getFederation())
        .put("current", isCurrent)
        .put("paused", status.paused())
        .put("finished", status.finishCause() != null)
        .put(
            "has_evaluation",
            roster.getSettings().optimizer() == Optimizer.NEWTON
                && roster.getSettings().records() != null
                && roster.getSettings().records().evaluation() != null)
        .put("validation_problem", scores.problem());
    addLatestVersion(json);
    addRound(json.putObject("round"));
    addBudget(json.putObject("budget"));
    ArrayNode regions = json.putArray("regions");
    status.groups().stream().skip(1).forEach(region -> addRegion(regions.addObject(), region));
    addSeries(json);
    return json;
  }

  /**
   * Uses the leader's, since {@code state} may precede the end of a recovery. A replica that is not
   * current may be unable to serve it.
   */
  private void addLatestVersion(ObjectNode json) {
    Instant savedAt =
        isCurrent && status.tasks().size() <= 1 ? status.timeline().versionSavedAt() : null;
    json.put("latest_version", isCurrent ? status.latestVersion() : null)
        .put("version_saved_at_millis", savedAt == null ? 0 : savedAt.toEpochMilli());
  }

  private void addRound(ObjectNode json) {
    Round round = state.getRound();
    json.put("number", round.getNumber())
        .put("phase", round.getPhase().name())
        .put("refused", round.hasRefusal());
    if (round.hasTask()) {
      json.put("task", Task.formatName(round.getTask().getId()));
    }
    if (!round.getSpec().isEmpty()) {
      json.put("floor", Rounds.parseSpec(round).getFloor());
    }
  }

  private void addBudget(ObjectNode json) {
    Budget budget = roster.getSettings().budget();
    Map<String, SiteHistory> historiesById = RoundHistory.createSiteHistories(state, roster);
    Collection<SiteHistory> histories = historiesById.values();
    long spent =
        histories.stream()
            .mapToLong(SiteHistory::getTotalSpent)
            .reduce(state.getHistory().getHighestTotalSpent(), Math::max);
    double epsilon = Accountant.computeEpsilonForUnits(spent, budget.delta());
    long rosterCount = Math.max(0, budget.getCap() - spent) / budget.getAllowance();
    double listedEpsilon = computeMaxEpsilon(status.sites().stream());
    double signedEpsilon =
        histories.stream()
            .mapToDouble(site -> budget.computeSiteEpsilon(site.getTotalSpent(), site.getDelta()))
            .reduce(epsilon, Math::max);
    double knownEpsilon =
        Math.max(
            signedEpsilon,
            computeMaxEpsilon(status.sites().stream().filter(site -> !site.epsilonIsUpperBound())));
    // A removed site never reports what it paid in lost rounds.
    double maxEpsilon =
        historiesById.entrySet().stream()
            .filter(entry -> !roster.hasSite(entry.getKey()))
            .map(Map.Entry::getValue)
            .mapToDouble(
                site -> budget.computeSiteEpsilon(site.getMaxTotalSpent(), site.getDelta()))
            .reduce(listedEpsilon, Math::max);
    long listedCount =
        status.sites().stream()
            .filter(site -> site.state() != SiteStatus.State.REVOKED)
            .mapToLong(site -> Objects.requireNonNullElse(site.remainingReleases(), rosterCount))
            .min()
            .orElse(rosterCount);
    // A site's cap may exceed the roster's, which bounds only a spend that the list lacks.
    long remainingCount =
        listedEpsilon < epsilon ? Math.min(listedCount, rosterCount) : listedCount;
    json.put("epsilon_cap", budget.epsilon())
        .put("epsilon_spent", Math.max(knownEpsilon, maxEpsilon))
        .put("epsilon_is_upper_bound", maxEpsilon > knownEpsilon)
        .put("planned_releases", Math.round(budget.plannedRounds() / budget.share()))
        .put("remaining_releases", remainingCount);
  }

  private static double computeMaxEpsilon(Stream<SiteStatus> sites) {
    return sites
        .mapToDouble(site -> Objects.requireNonNullElse(site.epsilonSpent(), 0.0))
        .reduce(0, Math::max);
  }

  private void addRegion(ObjectNode json, FederationStatus.Group region) {
    String id = region.id();
    Round round = state.getRound();
    Child child =
        round.getChildrenList().stream()
            .filter(each -> each.getId().equals(id))
            .findAny()
            .orElse(Child.getDefaultInstance());
    boolean isInRound = region.round() == round.getNumber();
    int acceptedCount = isInRound ? region.acceptedChildren() : 0;
    json.put("id", id)
        .put("site_count", roster.getSites(id).size())
        .put("connected", region.connectedChildren())
        .put("accepted", child.hasOffer() ? child.getOffer().getHeadersCount() : acceptedCount)
        .put(
            "state",
            region.leader() == null
                ? "no leader"
                : describeProgress(child, isInRound && region.phase().equals("sealed")))
        .set("replicas", MAPPER.valueToTree(region.replicas()));
  }

  private String describeProgress(Child child, boolean isSealed) {
    if (child.getAccepted()) {
      return "delivered";
    }
    if (child.hasRefusal()) {
      return "refused";
    }
    return switch (state.getRound().getPhase()) {
      case PHASE_OPEN -> "checking in";
      case PHASE_COLLECTING, PHASE_DEADLINE_PASSED ->
          child.hasOffer() || isSealed ? "sending" : "collecting";
      case PHASE_SEALED, PHASE_ENDED -> child.getId().isEmpty() ? "idle" : "left out";
      case PHASE_IDLE, UNRECOGNIZED -> "idle";
    };
  }

  private void addSeries(ObjectNode json) {
    ArrayNode history = json.putArray("history");
    List<EndedRound> rounds = RoundHistory.listEndedRounds(state);
    for (EndedRound round : rounds) {
      Version version =
          Rounds.parseVersion(
              round.getVersion() == 0
                  ? ByteString.EMPTY
                  : Chains.getVersion(state, (int) round.getVersion()));
      history
          .addObject()
          .put("round", round.getRound())
          .put("task", round.getVersion() == 0 ? null : Task.formatName(version.getTask().getId()))
          .put("version", Versions.getTaskVersion(version))
          .put("site_count", round.getSiteCount())
          .put("duration_s", round.getDurationMillis() / 1e3);
    }
    ArrayNode auc = json.putArray("auc");
    scores
        .aucByVersion()
        .forEach((version, value) -> auc.addObject().put("version", version).put("auc", value));
  }
}
