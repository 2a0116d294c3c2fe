package io.evenkeel.rest.document;

import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.ApiException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What became of one action. */
sealed interface ActionResult {
  int status();

  /**
   * The listing is as the action asked.
   *
   * @param index its own name, even if the action gave an alias
   * @param result OpenSearch's word for what happened
   * @param copies how many servers synced the write; 0 if there was nothing to write
   * @param source the listing after an update, if the client asked to see it
   */
  record Done(
      String index,
      int status,
      String result,
      long version,
      long seqNo,
      long term,
      int copies,
      byte @Nullable [] source)
      implements ActionResult {}

  record Failed(ApiException error) implements ActionResult {
    @Override
    public int status() {
      return error.status();
    }
  }

  static ActionResult of(String index, WriteResult result, byte @Nullable [] shownSource) {
    return switch (result) {
      case WriteResult.Failed failed -> new Failed(failed.toException());
      case WriteResult.Written(
              WriteResult.Effect effect,
              long version,
              long seqNo,
              long term,
              int copies) ->
          new Done(
              index,
              status(effect),
              effect.name().toLowerCase(Locale.ROOT),
              version,
              seqNo,
              term,
              copies,
              shownSource);
    };
  }

  private static int status(WriteResult.Effect effect) {
    return switch (effect) {
      case CREATED -> 201;
      case UPDATED, DELETED, NOOP -> 200;
      case NOT_FOUND -> 404;
    };
  }
}
