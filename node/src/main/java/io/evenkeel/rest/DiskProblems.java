package io.evenkeel.rest;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Health;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.vitals.DiskReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;

/** Puts what servers say of their disks into the cluster's health. */
record DiskProblems(List<DiskReport> reports) {
  static final DiskProblems NONE = new DiskProblems(List.of());

  /** A server may have answered both the roll call and a question of its own. */
  DiskProblems {
    var servers = new HashSet<String>();
    reports = reports.stream().filter(each -> servers.add(each.server())).toList();
  }

  boolean anyFull() {
    return reports.stream().anyMatch(each -> each.space().level().isFull());
  }

  Health addTo(Health health, ClusterMap map) {
    var levels = new HashMap<String, Level>();
    reports.forEach(each -> levels.put(each.server(), each.space().level()));
    boolean refusing = DiskReport.refusesGrowth(map, levels);
    Health all =
        add(
            health,
            Health.Status.YELLOW,
            each -> each.failure() != null,
            each -> each.server() + " (" + each.failure() + ")",
            "Running, but unable to open a record store: %s. They keep trying, and rejoin by themselves.");
    all =
        add(
            all,
            refusing ? Health.Status.RED : Health.Status.YELLOW,
            each -> each.space().level() == Level.FULL,
            DiskProblems::usage,
            "Disk full: %s. "
                + (refusing ? "New and changed listings are refused until there is room. " : "")
                + "Free some space, or add servers.");
    all =
        add(
            all,
            Health.Status.YELLOW,
            each -> each.space().level() == Level.LOW,
            DiskProblems::usage,
            "Disk nearly full: %s. Free some space or add servers, before new listings are refused.");
    return add(
        all,
        Health.Status.YELLOW,
        DiskReport::hasSetAside,
        DiskReport::server,
        "Writes that the cluster lacks, and that may be outdated, are set aside in data/unconfirmed on %s. Apply those that you want, and remove the files.");
  }

  private Health add(
      Health health,
      Health.Status best,
      Predicate<DiskReport> which,
      Function<DiskReport, String> name,
      String problem) {
    List<String> names = reports.stream().filter(which).map(name).sorted().toList();
    return names.isEmpty() ? health : health.with(best, problem.formatted(Health.names(names)));
  }

  private static String usage(DiskReport report) {
    DiskSpace space = report.space();
    return String.format(
        Locale.ROOT,
        "%s (%s, %d%% used, %,d MiB%s free)",
        report.server(),
        report.folder(),
        100 * (space.sizeBytes() - space.freeBytes()) / space.sizeBytes(),
        space.freeBytes() >> 20,
        space.isLowOnInodes() ? " and only " + space.inodes().free() + " inodes" : "");
  }
}
