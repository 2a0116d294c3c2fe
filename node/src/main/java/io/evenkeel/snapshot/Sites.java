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
 * Where each {@link Branch}'s label was begun. A <em>site</em> is a hash of the coordinators'
 * addresses, which a restart keeps, and a copy of the cluster elsewhere usually does not. Each is
 * stored as the name of an empty file, before its label. Releases before level 18 stored none.
 */
public record Sites(Map<String, String> byLabel) {
  private static final Pattern FILE =
      Pattern.compile(Branch.FOLDER + "([0-9a-f]{12})\\.([0-9a-f]{16})\\.site");

  public static Sites in(Blobs blobs) {
    var byLabel = new HashMap<String, String>();
    blobs.list(Branch.FOLDER).keySet().stream()
        .map(FILE::matcher)
        .filter(Matcher::matches)
        .forEach(parts -> byLabel.put(parts.group(1), parts.group(2)));
    return new Sites(byLabel);
  }

  public static void store(Branch branch, List<Address> coordinators, Blobs blobs) {
    String site = HexFormat.of().toHexDigits(Hashes.of(coordinators.toString()));
    blobs.write(Branch.FOLDER + branch.label() + "." + site + ".site", new byte[0]);
  }

  public Optional<String> of(Branch branch) {
    return Optional.ofNullable(byLabel.get(branch.label()));
  }
}
