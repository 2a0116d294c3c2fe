package io.evenkeel.query.script;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.wire.Hashes;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A script that edits one listing, through {@code ctx}. It is immutable. */
public final class UpdateScript {
  public static final int MOST_WORK = 4 << 20;

  /** The {@link #family} of scripts that only add to numbers. */
  private static final long ADDS = 1;

  private static final String SOURCE = "_source";

  /** What {@code ctx} has beside the source. */
  public record Context(String index, String id, long version, long nowMillis) {
    /** That of a listing which is yet to be made. A stored one can have the external version 0. */
    public static final long NO_VERSION = -1;

    public boolean isNew() {
      return version == NO_VERSION;
    }
  }

  /**
   * What a run has left.
   *
   * @param op {@code ctx.op}, which starts as {@code index}, or {@code create} for a new listing
   * @param touched the listing's top-level keys that it has read or written, or null for all
   */
  public record Edit(String op, ObjectNode source, @Nullable Set<String> touched) {}

  private final ScriptText text;
  private final Statement body;
  private final int variables;
  private final int ctxPlace;
  private final int paramsPlace;
  private final boolean onlyAdds;

  public UpdateScript(ScriptText text) {
    this.text = text;
    var translator = new Translator(Type.ANY, null);
    ctxPlace = translator.defineVariable("ctx");
    paramsPlace = translator.defineVariable("params");
    Parser.Parsed parsed = Parser.parse(text.source());
    body = translator.translate(parsed);
    variables = translator.variables();
    onlyAdds = parsed.body().statements().stream().allMatch(this::isAddition);
  }

  public ScriptText text() {
    return text;
  }

  /** Whether it does nothing but add constants to the listing's fields. */
  public boolean onlyAdds() {
    return onlyAdds;
  }

  /**
   * Scripts of one family leave the same listing in any order: they only add to numbers, or else
   * they are the same, with the same parameters. It is never 0.
   */
  public long family() {
    return onlyAdds ? ADDS : Hashes.of(text.params() + text.source()) | 2;
  }

  private boolean isAddition(Syntax statement) {
    return statement instanceof Syntax.Assign assign
        && (assign.operator() == Operator.ADD || assign.operator() == Operator.SUBTRACT)
        && isInSource(assign.target())
        && constant(assign.value()) instanceof Number;
  }

  private boolean isInSource(Syntax syntax) {
    return switch (syntax) {
      case Syntax.Property(Syntax.Name(String name), String key, _) ->
          name.equals("ctx") && key.equals(SOURCE);
      case Syntax.Property property -> isInSource(property.of());
      case Syntax.Element element -> constant(element.key()) != null && isInSource(element.of());
      default -> false;
    };
  }

  private @Nullable Object constant(Syntax syntax) {
    return switch (syntax) {
      case Syntax.Literal literal -> literal.value();
      case Syntax.Property(Syntax.Name(String name), String key, _) when name.equals("params") ->
          Values.of(text.params().get(key));
      case Syntax.Element(Syntax.Name(String name), Syntax.Literal(String key))
          when name.equals("params") ->
          Values.of(text.params().get(key));
      default -> null;
    };
  }

  /** Runs it on a listing, which it may change, within so many characters and elements. */
  public Edit run(ObjectNode listing, Context context, int mostWork) {
    return ScriptException.guarding(() -> edit(listing, context, mostWork));
  }

  private Edit edit(ObjectNode listing, Context context, int mostWork) {
    ObjectNode ctx =
        StrictJson.newObject()
            .put("op", context.isNew() ? "create" : "index")
            .put("_index", context.index())
            .put("_id", context.id())
            .put("_version", context.version())
            .put("_now", context.nowMillis())
            .set(SOURCE, listing);
    var frame = new Watching(listing, mostWork);
    frame.objects[ctxPlace] = ctx;
    frame.objects[paramsPlace] = text.params().deepCopy();
    body.run(frame);
    if (!context.index().equals(ctx.path("_index").textValue())
        || !context.id().equals(ctx.path("_id").textValue())
        || ctx.path("_version").asLong() != context.version()) {
      throw new ScriptException("a script cannot change [_index], [_id] or [_version]");
    }
    ObjectNode after =
        Values.as(ObjectNode.class, Values.of(ctx.get(SOURCE)), "a map in [_source]");
    // Lists and maps that are held in many places can have grown since they were put there.
    new Frame(0, DocValues.NONE, mostWork).visit(after, null);
    var _ = Values.written(after);
    boolean isKnown = frame.isListing(after) && !text.source().contains("_version");
    return new Edit(
        Objects.toString(ctx.path("op").textValue()), after, isKnown ? frame.touched : null);
  }

  /** Notes what a run touches in the listing. */
  private final class Watching extends Frame {
    private final ObjectNode listing;
    private @Nullable Set<String> touched = new HashSet<>();

    Watching(ObjectNode listing, int mostWork) {
      super(variables, DocValues.NONE, mostWork);
      this.listing = listing;
    }

    @SuppressWarnings("ReferenceEquality") // Identity is what is meant.
    boolean isListing(JsonNode map) {
      return map == listing;
    }

    @Override
    void touch(JsonNode map, @Nullable String key) {
      if (touched != null && isListing(map)) {
        if (key == null) {
          touched = null;
        } else {
          touched.add(key);
        }
      }
    }
  }
}
