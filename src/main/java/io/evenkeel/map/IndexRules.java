package io.evenkeel.map;

import static io.evenkeel.map.Outcome.Reason.CONFLICT;
import static io.evenkeel.map.Outcome.Reason.EXISTS;
import static io.evenkeel.map.Outcome.Reason.INVALID;
import static io.evenkeel.map.Outcome.Reason.NOT_FOUND;
import static io.evenkeel.map.Rejection.unless;

import java.util.List;
import java.util.TreeSet;

/** The commands that change the index and the pinned words. */
final class IndexRules {
  /** Every node holds the map, so what users can put in it is bounded. */
  private static final int MAX_DEFINITION_CHARS = 1 << 20;

  private static final int MAX_PINNED_WORDS = 1_000;
  private static final int MAX_WORD_CHARS = 256;
  private static final int CREATIONS_REMEMBERED = 256;

  private final Draft draft;
  private final List<Long> recentCreations;

  IndexRules(Draft draft, List<Long> recentCreations) {
    this.draft = draft;
    this.recentCreations = recentCreations;
  }

  void create(Command.CreateIndex command) {
    if (recentCreations.contains(command.requestId())) {
      return;
    }
    if (draft.index != null) {
      throw new Rejection(EXISTS, "the cluster holds the index [" + draft.index.name() + "]");
    }
    checkSize(command.definition());
    recentCreations.add(command.requestId());
    if (recentCreations.size() > CREATIONS_REMEMBERED) {
      recentCreations.removeFirst();
    }
    // Nobody can name this id before the version exists, so a batch creates at most one index.
    draft.index =
        new IndexInfo(
            draft.version(), command.name(), command.definition(), 1, command.createdMillis());
  }

  void update(Command.UpdateIndex command) {
    IndexInfo index = draft.index;
    if (index == null || index.id() != command.indexId()) {
      throw new Rejection(NOT_FOUND, "the index was deleted");
    }
    if (index.definition().equals(command.definition())) {
      return;
    }
    unless(index.mappingVersion() == command.mappingVersion(), CONFLICT, "the mapping has changed");
    checkSize(command.definition());
    draft.index =
        new IndexInfo(
            index.id(),
            index.name(),
            command.definition(),
            index.mappingVersion() + 1,
            index.createdMillis());
  }

  void delete(Command.DeleteIndex command) {
    if (draft.index != null && draft.index.id() == command.indexId()) {
      draft.index = null;
    }
  }

  void pin(Command.PinWords command) {
    var words = new TreeSet<>(draft.pinnedWords);
    command.unpin().forEach(words::remove);
    words.addAll(command.pin());
    unless(
        words.size() <= MAX_PINNED_WORDS
            && words.stream().allMatch(word -> word.length() <= MAX_WORD_CHARS),
        INVALID,
        "at most %d words of %d characters can be pinned"
            .formatted(MAX_PINNED_WORDS, MAX_WORD_CHARS));
    draft.pinnedWords = List.copyOf(words);
  }

  private static void checkSize(String definition) {
    unless(
        definition.length() <= MAX_DEFINITION_CHARS,
        INVALID,
        "settings and mappings may have at most " + MAX_DEFINITION_CHARS + " characters");
  }
}
