package io.evenkeel.snapshot;

import io.evenkeel.runtime.Address;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.wire.Hashes;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where each {@link Branch}'s label was begun. Each site is stored as the name of an empty file,
 * before its label. Releases before level 18 stored none. Another such file says that two names are
 * of the same disks.
 */
public record Sites(Map<String, Site> byLabel) {
  public static final int LEVEL = 18;

  private static final Pattern FILE =
      Pattern.compile(Branch.FOLDER + "([0-9a-f]{12})\\.([0-9a-f]{16})\\.([0-9a-f]{12})\\.site");
  private static final Pattern SAME =
      Pattern.compile(Branch.FOLDER + "([0-9a-f]{12})\\.([0-9a-f]{12})\\.same");

  /**
   * What a restart keeps, and a copy of the cluster usually does not.
   *
   * @param coordinators a hash of their addresses
   * @param disks the first label that was begun on copies of the servers' files, or the least of
   *     the names that have been {@linkplain #merge merged} with that
   */
  public record Site(String coordinators, String disks) {
    /** Those of servers that have never been copied. */
    public static final String FIRST_DISKS = "0".repeat(12);

    public static Site of(List<Address> coordinators, String disks) {
      return new Site(HexFormat.of().toHexDigits(Hashes.of(coordinators.toString())), disks);
    }
  }

  public static Sites in(Blobs blobs) {
    var byLabel = new HashMap<String, Site>();
    Set<String> files = blobs.list(Branch.FOLDER).keySet();
    var lesser = new HashMap<String, String>();
    files.stream()
        .map(SAME::matcher)
        .filter(Matcher::matches)
        .forEach(
            parts -> {
              var names =
                  new TreeSet<>(
                      List.of(least(parts.group(1), lesser), least(parts.group(2), lesser)));
              if (names.size() > 1) {
                lesser.put(names.last(), names.first());
              }
            });
    files.stream()
        .map(FILE::matcher)
        .filter(Matcher::matches)
        .forEach(
            parts ->
                byLabel.put(
                    parts.group(1), new Site(parts.group(2), least(parts.group(3), lesser))));
    return new Sites(byLabel);
  }

  private static String least(String disks, Map<String, String> lesser) {
    String next = lesser.get(disks);
    return next == null ? disks : least(next, lesser);
  }

  /** Stores that two {@linkplain Site#disks names} are of the same disks. */
  public static void merge(String disks, String others, Blobs blobs) {
    blobs.write(Branch.FOLDER + String.join(".", disks, others, "same"), new byte[0]);
  }

  public static void store(Branch branch, Site site, Blobs blobs) {
    blobs.write(
        Branch.FOLDER + String.join(".", branch.label(), site.coordinators, site.disks, "site"),
        new byte[0]);
  }

  public Optional<Site> of(Branch branch) {
    return Optional.ofNullable(byLabel.get(branch.label()));
  }
}
