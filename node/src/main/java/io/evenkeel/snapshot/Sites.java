package io.evenkeel.snapshot;

import io.evenkeel.runtime.Address;
import io.evenkeel.snapshot.blob.Blobs;
import io.evenkeel.wire.Hashes;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where each {@link Branch}'s label was begun. Each site is stored as the name of an empty file,
 * before its label. Releases before level 18 stored none.
 */
public record Sites(Map<String, Site> byLabel) {
  public static final int LEVEL = 18;

  private static final Pattern FILE =
      Pattern.compile(Branch.FOLDER + "([0-9a-f]{12})\\.([0-9a-f]{16})\\.([0-9a-f]{12})\\.site");

  /**
   * What a restart keeps, and a copy of the cluster usually does not.
   *
   * @param coordinators a hash of their addresses
   * @param disks the last label that the servers had noted before all their files were copied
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
    blobs.list(Branch.FOLDER).keySet().stream()
        .map(FILE::matcher)
        .filter(Matcher::matches)
        .forEach(parts -> byLabel.put(parts.group(1), new Site(parts.group(2), parts.group(3))));
    return new Sites(byLabel);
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
