package io.evenkeel.backup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Json;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where an index that is being restored comes from. It is in the definition until the index opens.
 *
 * @param sequel the uuid of a later, hidden snapshot that stands in for that one, if any
 * @param index its name in the snapshot
 * @param untilMillis the moment that it is restored to, or 0 for that of the snapshot
 * @param lastRound the round of the log that it ends with, if wrong clocks have made that later
 * @param together how many indexes the job restores
 * @param failure why it will never be whole, if so
 */
public record RestoreNote(
    String job,
    String repository,
    String snapshot,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sequel,
    String index,
    long untilMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String lastRound,
    List<Alias> aliases,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Origin origin,
    int together,
    @Nullable String failure) {
  /**
   * An alias to give at the end, unless an index has it by then which did not share it.
   *
   * @param sharers those that did, in a note of an earlier release, which has no {@link Origin}
   * @param was its name in the snapshot, if that is another
   */
  public record Alias(
      String name,
      ObjectNode options,
      List<String> sharers,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String was) {
    public String storedName() {
      return was == null ? name : was;
    }
  }

  /**
   * What it takes, beside the snapshot, to tell which indexes shared an alias with this one.
   *
   * @param deletedMillis equal for the indexes whose definitions are from the same time
   */
  public record Origin(Renaming renaming, long deletedMillis) {}

  /** An index to create, with a definition as another map held it. */
  public record Plan(String name, ObjectNode definition, RestoreNote note) {}

  public static RestoreNote of(IndexInfo index) {
    return Json.MAPPER.convertValue(
        requireNonNull(Schema.parse(index.definition()).restore()), RestoreNote.class);
  }

  /** Whether a definition is that of an index which is not being restored. */
  public static boolean isWhole(String definition) {
    return Schema.parse(definition).restore() == null;
  }

  public RestoreNote with(int count, @Nullable String why) {
    return new RestoreNote(
        job,
        repository,
        snapshot,
        sequel,
        index,
        untilMillis,
        lastRound,
        aliases,
        origin,
        count,
        why);
  }
}
