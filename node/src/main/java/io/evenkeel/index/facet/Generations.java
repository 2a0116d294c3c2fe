package io.evenkeel.index.facet;

import static java.util.Objects.requireNonNull;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Goes from some listings to their nested objects, and from objects back to what holds them. For
 * one search.
 */
final class Generations {
  private record Link(Segment parents, Children children) {}

  /** How each segment of objects that has been entered hangs on the one above. */
  private final IdentityHashMap<Segment, Link> links = new IdentityHashMap<>();

  private final Scratch scratch;

  Generations(Scratch scratch) {
    this.scratch = scratch;
  }

  /** The matches' objects at the end of the paths, in sets taken from the scratch. */
  Matches down(Matches matches, List<String> paths) {
    if (paths.isEmpty()) {
      return matches;
    }
    Matches objects = matches.another();
    Batch batch = scratch.batches.take();
    for (Matches.Part part : matches.parts()) {
      for (Children children :
          part.segment().children().getOrDefault(paths.getFirst(), List.of())) {
        links.put(children.segment(), new Link(part.segment(), children));
        Slots found = scratch.sets.take();
        children.select(part.set(), part.size(), found, batch);
        scratch.budget.spend(part.size() / 8);
        if (!found.isEmpty()) {
          objects.add(children.segment(), found, found.count());
        }
      }
    }
    return down(objects, paths.subList(1, paths.size()));
  }

  /** What holds some objects that many levels up, in sets taken from the scratch. */
  Matches up(Matches objects, int levels) {
    if (levels == 0) {
      return objects;
    }
    Map<Segment, Slots> holders = new LinkedHashMap<>();
    Batch batch = scratch.batches.take();
    for (Matches.Part part : objects.parts()) {
      scratch.budget.spend(part.size() / 8);
      Link link = requireNonNull(links.get(part.segment()));
      link.children()
          .addParents(part.set(), holders.computeIfAbsent(link.parents(), _ -> emptySet()), batch);
    }
    Matches matches = objects.another();
    holders.forEach((segment, set) -> matches.add(segment, set, set.count()));
    return up(matches, levels - 1);
  }

  private Slots emptySet() {
    Slots set = scratch.sets.take();
    set.clear();
    return set;
  }
}
