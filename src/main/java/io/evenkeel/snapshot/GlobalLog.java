package io.evenkeel.snapshot;

import io.evenkeel.snapshot.Timeline.Revision;
import io.evenkeel.snapshot.blob.Blobs;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.regex.Pattern;

/**
 * The changes of templates, pipelines and pinned words. They are stored ahead of the round that
 * reaches their time, in files of their own, which earlier releases pass over.
 */
public record GlobalLog(Blobs blobs) {
  private static final String FOLDER = "global/";
  private static final Pattern FILE =
      Pattern.compile(FOLDER + "\\d{13}\\.[0-9a-f]{24}\\.revisions");

  /** Some revisions, of the cluster that has or had those indexes. */
  record Shipment(List<IndexId> indexes, List<Revision> revisions) {}

  static final ValueFormat<Shipment> SHIPMENT = ValueFormat.of(Shipment.class);

  public void append(long millis, List<IndexId> indexes, List<Revision> revisions) {
    String file = FOLDER + Log.digits(millis) + "." + SnapshotId.unique() + ".revisions";
    SHIPMENT.write(blobs, file, new Shipment(indexes, revisions));
  }

  /** What a snapshot's cluster changed from its start until a moment, the oldest first. */
  public List<Revision> after(Archive.Snapshot snapshot, long untilMillis) {
    var all = new LinkedHashSet<Revision>();
    for (String file : files().tailMap(firstFor(snapshot.startMillis())).keySet()) {
      if (FILE.matcher(file).matches()) {
        Shipment shipment = SHIPMENT.read(blobs, file);
        if (!Collections.disjoint(shipment.indexes, snapshot.indexes())) {
          all.addAll(shipment.revisions);
        }
      }
    }
    return all.stream()
        .filter(each -> each.millis() >= snapshot.startMillis() && each.millis() <= untilMillis)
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
