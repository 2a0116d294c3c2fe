package io.evenkeel.map;

import static io.evenkeel.map.Outcome.Reason.CONFLICT;
import static io.evenkeel.map.Outcome.Reason.EXISTS;
import static io.evenkeel.map.Outcome.Reason.INVALID;
import static io.evenkeel.map.Outcome.Reason.NOT_FOUND;
import static io.evenkeel.map.Rejection.unless;

import io.evenkeel.map.Command.ChangeIndexes.NewIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** The commands that change the indexes and the pinned words. */
final class IndexRules {
  /** Every node holds the map, so what users can put in it is bounded. */
  private static final int MAX_INDEXES = 64;

  private static final int MAX_PINNED_WORDS = 1_000;
  private static final int MAX_WORD_CHARS = 256;
  private static final int REQUESTS_REMEMBERED = 256;

  /** Below this feature level, a second index of one name is taken. */
  private static final int UNIQUE_NAMES_LEVEL = 16;

  private final Draft draft;
  private final List<Long> recentRequests;

  IndexRules(Draft draft, List<Long> recentRequests) {
    this.draft = draft;
    this.recentRequests = recentRequests;
  }

  void create(Command.CreateIndex command) {
    long request = command.requestId();
    unless(
        draft.indexes.isEmpty() || recentRequests.contains(request),
        EXISTS,
        "the cluster holds an index");
    var created = new NewIndex(command.name(), command.definition(), command.createdMillis());
    change(new Command.ChangeIndexes(request, Map.of(), created, Map.of(), List.of()));
  }

  void change(Command.ChangeIndexes command) {
    if (recentRequests.contains(command.requestId())) {
      return;
    }
    unless(
        IndexInfo.mappingVersions(draft.indexes).equals(command.expected()),
        CONFLICT,
        "the indexes have changed");
    Seal seal = command.seal();
    unless(seal == null || draft.hasEntry(seal.key()), CONFLICT, "the seal was lifted");
    List<IndexInfo> next = redefined(command.redefined());
    next.removeIf(index -> command.deleted().contains(index.id()));
    NewIndex created = command.created();
    if (created != null) {
      unless(
          draft.featureLevel() < UNIQUE_NAMES_LEVEL
              || next.stream().noneMatch(index -> index.name().equals(created.name())),
          INVALID,
          "index [" + created.name() + "] already exists");
      // An order is judged only while the draft is unchanged, so a version has at most one new
      // index.
      next.add(
          new IndexInfo(
              draft.version(), created.name(), created.definition(), 1, created.createdMillis()));
    }
    take(next);
    if (seal != null) {
      draft.setEntry(seal.lift());
    }
    recentRequests.add(command.requestId());
    if (recentRequests.size() > REQUESTS_REMEMBERED) {
      recentRequests.removeFirst();
    }
  }

  void update(Command.UpdateIndex command) {
    IndexInfo index =
        draft.indexes.stream()
            .filter(each -> each.id() == command.indexId())
            .findAny()
            .orElseThrow(() -> new Rejection(NOT_FOUND, "the index was deleted"));
    if (!index.definition().equals(command.definition())) {
      unless(
          index.mappingVersion() == command.mappingVersion(), CONFLICT, "the mapping has changed");
      take(redefined(Map.of(index.id(), command.definition())));
    }
  }

  void delete(Command.DeleteIndex command) {
    draft.indexes =
        draft.indexes.stream().filter(index -> index.id() != command.indexId()).toList();
  }

  private List<IndexInfo> redefined(Map<Long, String> definitions) {
    var next = new ArrayList<>(draft.indexes);
    next.replaceAll(
        index -> {
          String definition = definitions.get(index.id());
          return definition == null ? index : index.definedAs(definition);
        });
    return next;
  }

  private void take(List<IndexInfo> next) {
    unless(
        next.size() <= MAX_INDEXES,
        INVALID,
        "a cluster may hold at most " + MAX_INDEXES + " indexes");
    String problem =
        DefinitionLimits.problem(next.stream().map(IndexInfo::definition), draft.featureLevel());
    if (problem != null) {
      throw new Rejection(INVALID, problem);
    }
    draft.indexes = next;
  }

  void changePins(Command.ChangePins command) {
    pin(command.pin(), command.unpin());
    draft.dateChangedPins();
  }

  void pin(List<String> added, List<String> removed) {
    var words = new TreeSet<>(draft.pinnedWords);
    removed.forEach(words::remove);
    words.addAll(added);
    unless(
        words.size() <= MAX_PINNED_WORDS
            && words.stream().allMatch(word -> word.length() <= MAX_WORD_CHARS),
        INVALID,
        "at most %d words of %d characters can be pinned"
            .formatted(MAX_PINNED_WORDS, MAX_WORD_CHARS));
    draft.pinnedWords = List.copyOf(words);
  }
}
