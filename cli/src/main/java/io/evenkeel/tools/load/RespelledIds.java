package io.evenkeel.tools.load;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The ids that an earlier release read otherwise, as 0.2.0 left a dump's escapes in. A listing that
 * the index has under such a spelling stays there, so that a feed is not doubled by an upgrade.
 */
final class RespelledIds {
  private RespelledIds() {}

  /** By each id, the former spelling under which alone the index has it. */
  static Map<String, String> find(ListingFile file, Ids ids, TargetIndex target)
      throws IOException {
    var formers = new HashMap<String, String>();
    file.readAhead(
        "Matching",
        row -> {
          if (row instanceof FileRow.Listing listing) {
            Ids.Id id = ids.stated(listing);
            Ids.Id former =
                ids.stated(new FileRow.Listing(listing.line(), listing.written(), listing.id()));
            if (id != null && former != null && !former.equals(id)) {
              formers.put(id.text(), former.text());
            }
          }
        });
    Set<String> present = new HashSet<>(formers.keySet());
    Map<String, Stored> stored =
        target.read(Stream.concat(present.stream(), formers.values().stream()).toList(), false);
    stored.values().removeIf(one -> !one.found());
    formers.keySet().removeIf(stored::containsKey);
    formers.values().removeIf(former -> !stored.containsKey(former) || present.contains(former));
    return formers;
  }
}
