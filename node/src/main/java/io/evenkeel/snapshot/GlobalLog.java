package io.evenkeel.snapshot;

import io.evenkeel.snapshot.Timeline.Revision;
import io.evenkeel.snapshot.blob.Blobs;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The changes of templates, pipelines, pinned words and the holders of names. They are stored ahead
 * of the round that reaches their time, in files of their own, which earlier releases pass over.
 */
public record GlobalLog(Blobs blobs) {
  private static final String FOLDER = "global/";
  private static final Pattern FILE =
      Pattern.compile(FOLDER + "\\d{13}\\.[0-9a-f]{24}\\.revisions");

  /** Some revisions, of the cluster that has or had those indexes. */
  record Shipment(List<IndexId> indexes, List<Revision> revisions) {}

  static final ValueFormat<Shipment> SHIPMENT = ValueFormat.of(Shipment.class);

  public void append(Branch branch, long millis, List<IndexId> indexes, List<Revision> revisions) {
    String file = FOLDER + Log.digits(millis) + "." + branch.unique() + ".revisions";
    SHIPMENT.write(blobs, file, new Shipment(indexes, revisions));
  }

  /**
   * What a snapshot's cluster changed on one branch, the oldest first. On the snapshot's own, that
   * is from its start, if the times can be trusted. A later one tells of all that it has.
   */
  public List<Revision> after(Archive.Snapshot snapshot, int branch, boolean trustsTimes) {
    Set<String> files = files().tailMap(firstFor(snapshot.startMillis())).keySet();
    Branches branches = Branches.in(blobs);
    long fromMillis =
        trustsTimes && branches.numberOf(snapshot.id()) == branch ? snapshot.startMillis() : 0;
    var all = new LinkedHashSet<Revision>();
    for (String file : files) {
      if (FILE.matcher(file).matches() && branches.numberOf(file) == branch) {
        Shipment shipment = SHIPMENT.read(blobs, file);
        if (!Collections.disjoint(shipment.indexes, snapshot.indexes())) {
          all.addAll(shipment.revisions);
        }
      }
    }
    return all.stream()
        .filter(each -> each.millis() >= fromMillis)
        .sorted(Comparator.comparingLong(Revision::millis).thenComparingLong(Revision::mapVersion))
        .toList();
  }

  /** Their sizes, by name. */
  NavigableMap<String, Long> files() {
    return blobs.list(FOLDER);
  }

  /** A snapshot begun at that time needs no file with a lower name. */
  static String firstFor(long snapshotMillis) {
    return FOLDER + Log.digits(Math.max(0, snapshotMillis - Log.SKEW_MILLIS));
  }
}
