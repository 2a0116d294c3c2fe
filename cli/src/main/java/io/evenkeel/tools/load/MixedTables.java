package io.evenkeel.tools.load;

import io.evenkeel.runtime.CommandException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Refuses XML whose rows are of two kinds. Some exports write the rows of all their tables, users
 * too, with one element, so only the fields tell them apart.
 */
final class MixedTables implements Consumer<FileRow> {
  private static final int MAX_KINDS = 200;

  /** Each set of keys so far, with its first line. */
  private final Map<Set<String>, Long> kinds = new HashMap<>();

  @Override
  public void accept(FileRow row) {
    if (!(row instanceof FileRow.Listing listing) || kinds.size() == MAX_KINDS) {
      return;
    }
    Set<String> keys =
        listing.fields().propertyStream().map(Map.Entry::getKey).collect(Collectors.toSet());
    if (kinds.putIfAbsent(keys, listing.line()) == null) {
      kinds.forEach(
          (other, line) -> {
            if (areUnlike(keys, other)) {
              throw new CommandException(
                  "The rows on lines %d and %d share few fields, so they may be of different tables; export only the listings, or pass --no-notices if both are listings."
                      .formatted(line, listing.line()));
            }
          });
    }
  }

  private static boolean areUnlike(Set<String> one, Set<String> other) {
    long shared = one.stream().filter(other::contains).count();
    long fewerOwn = Math.min(one.size(), other.size()) - shared;
    return fewerOwn >= Math.max(2, shared)
        && !(one.stream().anyMatch(Envelope::isTitle)
            && other.stream().anyMatch(Envelope::isTitle));
  }
}
