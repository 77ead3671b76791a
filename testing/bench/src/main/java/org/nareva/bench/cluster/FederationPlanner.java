package org.nareva.bench.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.nareva.bench.control.ProcessPlan;
import org.nareva.bench.workload.DenseModel;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.config.Address;
import org.nareva.config.FederationFile;
import org.nareva.config.NodePlan;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.config.Optimizer;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.TrainingSettings;
import org.nareva.privacy.PatientSum;

/**
 * Turns a workload into a federation. {@code endpoints} are the free ones of each server's host.
 */
public record FederationPlanner(Workload workload, Map<String, Iterator<Endpoint>> endpoints) {
  FederationFile planFederation(Collection<ProcessPlan> processes) {
    List<NodePlan> nodes = new ArrayList<>();
    Map<String, Integer> countsByGroup = new HashMap<>();
    for (ProcessPlan process : processes) {
      if (process.role() != Role.SITE) {
        nodes.add(planServer(process, countsByGroup.merge(process.groupId(), 1, Integer::sum) - 1));
      }
    }
    var plan = new SitePlan(workload);
    int hospitalIndex = 0;
    for (SiteIndex site : workload.listSites()) {
      var records =
          new RecordsConfig.Synthetic(workload.seed(), hospitalIndex++, plan.getRecordCount(site));
      int maxPatientCount = Math.min(plan.getRecordCount(site), PatientSum.MAX_PATIENT_COUNT);
      nodes.add(
          NodePlan.createSite(site.formatRegionId(), site.site(), 1, records)
              .withMaxPatientCount(maxPatientCount));
    }
    nodes.add(NodePlan.createOperator());
    return new FederationFile("bench", createSettings(workload), nodes);
  }

  public static Settings createSettings(Workload workload) {
    var schedule =
        new Schedule(
            workload.period(),
            workload.deadline(),
            workload.getGrace(),
            workload.siteTimeout(),
            workload.siteTimeout(),
            workload.rounds(),
            true);
    return new Settings(
        workload.dimension(),
        workload.budget(),
        workload.minSites(),
        workload.floorFraction(),
        Settings.DEFAULT_CLIP_NORM,
        ServerOptimizer.computeDefaultRate(
            Settings.DEFAULT_CLIP_NORM, workload.getSiteCount(), workload.budget().plannedRounds()),
        selectOptimizer(workload),
        TrainingSettings.DEFAULT,
        /* records= */ null,
        schedule,
        workload.model() == Workload.ModelKind.DENSE
            ? new DenseModel(workload).computeHash()
            : null,
        workload.unit(),
        /* wideSums= */ false);
  }

  private static Optimizer selectOptimizer(Workload workload) {
    if (workload.trainer() == Workload.TrainerKind.RANDOM) {
      return Optimizer.AVERAGING;
    }
    if (workload.unit() == PrivacyUnit.PATIENT) {
      return Optimizer.NEWTON;
    }
    return workload.model() == Workload.ModelKind.DENSE
        ? Optimizer.AVERAGING
        : Optimizer.CALIBRATED;
  }

  /** The read API is on loopback until it gets its credentials. */
  private NodePlan planServer(ProcessPlan process, int index) {
    Iterator<Endpoint> free = Objects.requireNonNull(endpoints.get(process.name()));
    return process.role() == Role.KEY_HOLDER
        ? NodePlan.createKeyHolder(index, free.next())
        : NodePlan.createReplica(
            process.groupId(),
            index,
            free.next(),
            free.next(),
            Address.createLoopback(free.next().listenAddress().port()));
  }
}
