package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Count;
import io.evenkeel.tools.verify.history.Event.Search;
import io.evenkeel.tools.verify.history.Event.Write;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Checks what a reply counts. A count may trail a new listing or an edit, but never a delete, and
 * never its own page of hits.
 */
final class TotalsCheck {
  /**
   * The listings of a block, by whether a call could rightly count them.
   *
   * @param due those that matched throughout
   * @param allowed those that may have matched, the due ones among them
   * @param deleted those that matched only before a delete that was acknowledged before the call
   */
  private record Standing(Set<String> due, Set<String> allowed, Set<String> deleted) {}

  private final ReadCheck reads;
  private final Findings findings;

  TotalsCheck(ReadCheck reads, Findings findings) {
    this.reads = reads;
    this.findings = findings;
  }

  /** The page has room for the whole block. {@link ReadCheck} judges how far its facet trails. */
  void check(Search search) {
    Findings found = findings.about(search.block());
    long end = search.call().end();
    if (search.complete()) {
      boolean fits = search.coverage().total() == search.hits().size() && dropsAreExplained(search);
      found.check(Promise.TOTAL_FITS, fits, end, search::toString);
    }
    Set<String> deleted = standing(search.call(), search.block(), search.shade()).deleted();
    if (!deleted.isEmpty()) {
      boolean out = deleted.stream().noneMatch(search.facet()::containsKey);
      found.check(Promise.UNCOUNTED, out, end, () -> deleted + " were deleted before " + search);
    }
  }

  void check(Count count) {
    Findings found = findings.about(count.block());
    Standing standing = standing(count.call(), count.block(), count.shade());
    Supplier<String> evidence = () -> count + " met " + standing;
    long total = count.coverage().total();
    long end = count.call().end();
    Set<String> named = count.facet().keySet();
    boolean once = total == named.size() && count.facet().values().stream().allMatch(n -> n == 1);
    if (count.faceted() && !found.check(Promise.EXACTLY_ONCE, once, end, evidence)) {
      return;
    }
    // Without a facet, an excess is blamed on the deleted listings as far as they explain it.
    long excess = Math.max(0, total - standing.allowed().size());
    long ofDeleted =
        count.faceted()
            ? named.stream().filter(standing.deleted()::contains).count()
            : Math.min(excess, standing.deleted().size());
    if (!standing.deleted().isEmpty()) {
      found.check(Promise.UNCOUNTED, ofDeleted == 0, end, evidence);
    }
    long ofAllowed =
        count.faceted()
            ? named.stream().filter(standing.allowed()::contains).count()
            : total - excess;
    boolean hasDue =
        count.faceted() ? named.containsAll(standing.due()) : total >= standing.due().size();
    boolean timely = ofAllowed + ofDeleted == total && (hasDue || !count.complete());
    found.check(Promise.SEARCHABLE, timely, end, evidence);
  }

  /** A listing is in the facet but not on the page only if its stored form may not have matched. */
  private boolean dropsAreExplained(Search search) {
    Set<String> dropped = new HashSet<>(search.facet().keySet());
    search.hits().forEach(hit -> dropped.remove(hit.id()));
    return reads.block(search.block()).entrySet().stream()
        .filter(listing -> dropped.contains(listing.getKey()))
        .map(listing -> listing.getValue().storedDuring(search.call()))
        .allMatch(stored -> stored.anyMatch(write -> !write.change().matches(search.shade())));
  }

  private Standing standing(Call call, String block, int shade) {
    var standing = new Standing(new HashSet<>(), new HashSet<>(), new HashSet<>());
    for (Map.Entry<String, Life> listing : reads.block(block).entrySet()) {
      List<Write> states = reads.indexedDuring(listing.getValue(), call);
      List<Write> matching = states.stream().filter(each -> each.change().matches(shade)).toList();
      if (matching.isEmpty()) {
        continue;
      }
      boolean deleted =
          matching.getLast().change().revision() < listing.getValue().lastDelete(call);
      (deleted ? standing.deleted() : standing.allowed()).add(listing.getKey());
      if (matching.size() == states.size()) {
        standing.due().add(listing.getKey());
      }
    }
    return standing;
  }
}
