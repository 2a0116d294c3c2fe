package io.evenkeel.query.suggest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.schema.Suggestion;
import io.evenkeel.store.Listing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** What one suggester has found. */
public sealed interface Suggested {
  /** An entry for each word of the text, or for all of it, by the suggester of that type. */
  record Terms(String type, ArrayNode entries) implements Suggested {}

  /**
   * The best input of each of the best listings. Where the field lies in nested objects, the best
   * objects are among those of these listings.
   *
   * @param paths those of the nested objects above the field, and then the field's
   * @param fits a filter for the inputs that start with the prefix
   * @param distinct whether a text is shown only once
   * @param listings those of the options, whole and by id
   */
  record Completions(
      String prefix,
      List<String> paths,
      Node fits,
      List<Context> contexts,
      int size,
      boolean distinct,
      List<Option> options,
      Map<String, Listing> listings)
      implements Suggested {}

  /**
   * One way to be in a wanted context: by a field of the listing or nested object that holds the
   * input, or by the input's own. A field without contexts has one with an empty name.
   *
   * @param boost what the weights of its inputs are multiplied by, or 0 to leave them
   */
  record Context(String name, String value, Node ofHolder, Node ofInput, int boost) {
    Context(String name, String value, Node ofHolder, Node ofInput) {
      this(name, value, ofHolder, ofInput, 0);
    }
  }

  /** An input by its rank, and the id of a listing that has it. */
  record Option(String rank, String id, Context context) {
    /** The best first. Within a context, that is the order of their ranks. */
    public static final Comparator<Option> ORDER =
        Comparator.comparingLong(Option::score)
            .reversed()
            .thenComparing(Option::rank, SortValue::compareText);

    public long score() {
      long weight = Suggestion.ofRank(rank).weight();
      return context.boost == 0 ? weight : Math.max(1, weight) * context.boost;
    }
  }
}
