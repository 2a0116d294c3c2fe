package io.evenkeel.snapshot;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Lineage;
import io.evenkeel.snapshot.blob.Blobs;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * One unbroken history of a cluster, in one repository. The next begins when the cluster is put
 * back from old disks. It is stored as the name of an empty file.
 *
 * @param number rises from 0 with each of the cluster's branches. It has one more label for each
 *     time that all the servers have restarted or another router has taken over the log, and two
 *     routers may begin one each
 * @param label how the uuids of its snapshots, rounds and global changes start
 * @param beganMillis when the label did
 * @param keptMillis the time of the last file of the branch before that the old disks knew of, or 0
 * @param givenUpMillis the time of the last file of the branch before
 */
public record Branch(
    long cluster, int number, String label, long beganMillis, long keptMillis, long givenUpMillis) {
  public static final int LEVEL = 16;

  /** What an earlier level writes in. It is part of its cluster's first branch. */
  public static final Branch UNLABELLED = new Branch(0, 0, "", 0, 0, 0);

  static final String FOLDER = "branches/";

  private static final int LABEL_DIGITS = 12;
  private static final Pattern FILE =
      Pattern.compile(
          FOLDER
              + "([0-9a-f]{16})\\.(\\d{1,9})\\.([0-9a-f]{12})\\.(\\d{13})\\.(\\d{13})\\.(\\d{13})");

  /** Tells a cluster from others. One that has no founding goes by its first index. */
  public static long clusterOf(ClusterMap map) {
    return map.lineage().founding() != 0
        ? map.lineage().founding()
        : LongStream.concat(
                map.indexes().stream().mapToLong(IndexInfo::createdMillis),
                map.lineage().deleted().stream().mapToLong(Lineage.Deleted::createdMillis))
            .filter(millis -> millis > 0)
            .min()
            .orElse(0);
  }

  public static Branch first(ClusterMap map, long nowMillis) {
    return new Branch(clusterOf(map), 0, newLabel(), nowMillis, 0, 0);
  }

  /** The one that follows this one's last file, on disks that know of an earlier one. */
  public Branch next(int nextNumber, long knownMillis, long lastMillis, long nowMillis) {
    return new Branch(
        cluster, nextNumber, newLabel(), nowMillis, knownMillis, Math.min(lastMillis, nowMillis));
  }

  /** The same branch, for a cluster that has restarted since its last file, as any copy has. */
  public Branch relabelled(long lastMillis, long nowMillis) {
    return new Branch(
        cluster,
        number,
        newLabel(),
        Math.max(nowMillis, lastMillis + 1),
        keptMillis,
        givenUpMillis);
  }

  private static String newLabel() {
    return SnapshotId.unique().substring(LABEL_DIGITS);
  }

  /** A uuid for a new file of this branch. */
  public String unique() {
    return label + SnapshotId.unique().substring(label.length());
  }

  /** The uuid that counts on from one of this branch, in the digits that no label has. */
  public static String after(String uuid) {
    long count = HexFormat.fromHexDigitsToLong(uuid.substring(LABEL_DIGITS));
    return uuid.substring(0, LABEL_DIGITS)
        + HexFormat.of().toHexDigits(count + 1, uuid.length() - LABEL_DIGITS);
  }

  public boolean labels(String uuid) {
    return uuid.startsWith(label);
  }

  public void store(Blobs blobs) {
    blobs.write(
        String.format(
            Locale.ROOT,
            "%s%016x.%d.%s.%013d.%013d.%013d",
            FOLDER,
            cluster,
            number,
            label,
            beganMillis,
            keptMillis,
            givenUpMillis),
        new byte[0]);
  }

  /** Marks it as a {@linkplain Branches#rivals rival}. */
  public void setAside(Blobs blobs) {
    blobs.write(rivalFile(), new byte[0]);
  }

  String rivalFile() {
    return FOLDER + label + ".rival";
  }

  static Optional<Branch> storedAs(String file) {
    Matcher parts = FILE.matcher(file);
    return parts.matches()
        ? Optional.of(
            new Branch(
                HexFormat.fromHexDigitsToLong(parts.group(1)),
                Integer.parseInt(parts.group(2)),
                parts.group(3),
                Long.parseLong(parts.group(4)),
                Long.parseLong(parts.group(5)),
                Long.parseLong(parts.group(6))))
        : Optional.empty();
  }
}
