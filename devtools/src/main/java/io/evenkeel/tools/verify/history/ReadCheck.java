package io.evenkeel.tools.verify.history;

import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Get;
import io.evenkeel.tools.verify.history.Event.Refresh;
import io.evenkeel.tools.verify.history.Event.Search;
import io.evenkeel.tools.verify.history.Event.Shown;
import io.evenkeel.tools.verify.history.Event.Write;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Checks gets and searches of changing listings. Add all writes, then the reads as they ended. */
final class ReadCheck {
  private final Map<String, Map<String, Life>> blocks = new TreeMap<>();
  private final Map<String, RaceCheck> races = new TreeMap<>();
  private final Findings findings;

  /** The start of the latest confirmed refresh that had ended by each moment. */
  private final Staircase refreshes = new Staircase();

  ReadCheck(Findings findings) {
    this.findings = findings;
  }

  Life life(String id) {
    return block(WriteIntent.blockOf(id)).computeIfAbsent(id, Life::new);
  }

  List<Life> lives() {
    return blocks.values().stream().flatMap(block -> block.values().stream()).toList();
  }

  Collection<RaceCheck> races() {
    return races.values();
  }

  private RaceCheck race(String id) {
    return races.computeIfAbsent(id, _ -> new RaceCheck(findings));
  }

  private static boolean isRaced(String id) {
    return BlockKind.of(WriteIntent.blockOf(id)) == BlockKind.RACED;
  }

  void add(Write write) {
    if (isRaced(write.change().id())) {
      race(write.change().id()).add(write);
    } else {
      life(write.change().id()).add(write);
    }
  }

  void add(Refresh refresh) {
    if (refresh.confirmed()) {
      refreshes.raise(refresh.call().end(), refresh.call().start());
    }
  }

  /** The writes whose result a call may have met in the indexes, after all refreshes. */
  List<Write> indexedDuring(Life life, Call call) {
    return life.indexedDuring(call, refreshes.before(call.start())).toList();
  }

  void check(Get get) {
    get.found().forEach(shown -> checkShown("get", get.call(), shown));
    get.absent().forEach(id -> checkAbsent(get.call(), id));
  }

  void check(Search search) {
    Call call = search.call();
    search.hits().forEach(shown -> checkShown("search", call, shown));
    Set<String> hits = search.hits().stream().map(Shown::id).collect(Collectors.toSet());
    long counted = search.facet().values().stream().mapToLong(count -> count).sum();
    // A hit that is dropped because of an edit leaves the total, and may stay in the facet.
    long total = search.coverage().total();
    boolean once =
        hits.size() == search.hits().size()
            && counted == search.facet().size()
            && (total == counted || (total < counted && total >= hits.size()));
    boolean matching =
        block(search.block()).keySet().containsAll(search.facet().keySet())
            && search.hits().stream().allMatch(hit -> matches(search, hit));
    findings
        .about(search.block())
        .check(Promise.EXACTLY_ONCE, once && matching, call.end(), search::toString);
    block(search.block()).forEach((id, life) -> checkIndexed(search, id, life, hits.contains(id)));
  }

  private static boolean matches(Search search, Shown hit) {
    return WriteIntent.blockOf(hit.id()).equals(search.block())
        && WriteIntent.put(hit.id(), hit.revision(), WriteIntent.Condition.NONE)
            .matches(search.shade());
  }

  private void checkIndexed(Search search, String id, Life life, boolean hit) {
    List<Write> states = life.indexedDuring(search.call()).toList();
    List<Write> refreshed = indexedDuring(life, search.call());
    if (checkIndexed(Promise.SEARCHABLE, search, id, states, hit) && !refreshed.equals(states)) {
      checkIndexed(Promise.REFRESHED, search, id, refreshed, hit);
    }
  }

  private boolean checkIndexed(
      Promise promise, Search search, String id, List<Write> states, boolean hit) {
    Findings found = findings.about(search.block());
    long matching = states.stream().filter(state -> state.change().matches(search.shade())).count();
    boolean counted = search.facet().containsKey(id);
    Supplier<String> evidence =
        () ->
            "%s, shade %d: %s has hit=%b and counted=%b after %s"
                .formatted(search.call(), search.shade(), id, hit, counted, states);
    if (matching == 0) {
      return found.check(promise, !counted, search.call().end(), evidence);
    }
    boolean due = matching == states.size() && search.complete();
    return !due || found.check(promise, hit && counted, search.call().end(), evidence);
  }

  private void checkShown(String how, Call call, Shown shown) {
    if (isRaced(shown.id())) {
      race(shown.id()).checkShown(call, shown);
      return;
    }
    Life life = life(shown.id());
    Findings found = findings.about(life.block);
    List<Write> sources = life.writesOf(shown.revision());
    List<Write> newest = life.writesOf(life.floor(call));
    Supplier<String> evidence =
        () ->
            "%s %s showed %s, from %s; acknowledged or shown before it: %s"
                .formatted(how, call, shown, sources, newest);
    boolean written =
        sources.stream()
            .anyMatch(
                source ->
                    source.mayHaveApplied()
                        && !source.change().deletes()
                        && source.call().start() <= call.end());
    if (!found.check(Promise.REFUSED, written, call.end(), evidence)) {
      return;
    }
    Promise promise =
        newest.getFirst().change().deletes() ? Promise.STAYS_DELETED : Promise.NEVER_OLDER;
    found.check(promise, shown.revision() >= life.floor(call), call.end(), evidence);
    boolean sameVersion =
        sources.stream()
            .filter(Write::acknowledged)
            .allMatch(source -> source.version() == shown.version());
    found.check(Promise.VERSIONS, sameVersion, call.end(), evidence);
    found.check(Promise.DURABLE, true, call.end(), evidence);
    life.shown(call, shown.revision());
  }

  /** Credits the oldest delete that explains the absence, which constrains later reads least. */
  private void checkAbsent(Call call, String id) {
    if (isRaced(id)) {
      race(id).checkAbsent(call, id);
      return;
    }
    Life life = life(id);
    Findings found = findings.about(life.block);
    Optional<Write> delete =
        life.storedDuring(call).filter(write -> write.change().deletes()).findFirst();
    Supplier<String> evidence =
        () ->
            "get %s did not find %s after %s".formatted(call, id, life.writesOf(life.floor(call)));
    if (found.check(Promise.DURABLE, delete.isPresent(), call.end(), evidence)) {
      found.check(Promise.STAYS_DELETED, true, call.end(), evidence);
      // The deletion of an index reaches the nodes one by one, and holds once it is confirmed.
      if (BlockKind.of(life.block) != BlockKind.SOLE) {
        life.shown(call, delete.orElseThrow().change().revision());
      }
    }
  }

  Map<String, Life> block(String name) {
    return blocks.computeIfAbsent(name, _ -> new TreeMap<>());
  }
}
