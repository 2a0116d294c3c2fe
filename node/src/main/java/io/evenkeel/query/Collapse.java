package io.evenkeel.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.query.aggs.Rendering;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.parse.SortField;
import io.evenkeel.query.parse.SortParser;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A search for one hit for each value of a field. Those hits are the result of a hidden
 * aggregation, so a search that does not collapse pays nothing for it. A hit's last sort value is
 * its <em>group</em>.
 *
 * @param group sorts by the field
 * @param hidden the number of that aggregation
 * @param innerHits what to show from within each group, by name
 */
public record Collapse(
    String field, SortField group, int hidden, Map<String, SearchRequest> innerHits) {
  static SortField groupBy(ParseContext context, String path) {
    FieldType type = context.sortable(path);
    if (!(type instanceof FieldType.Keyword || type instanceof FieldType.Numeric)) {
      throw ApiException.badRequest(
          "[collapse] needs a keyword or number field, but [" + path + "] is none");
    }
    SortField sort = new SortParser(context).parse(List.of(TextNode.valueOf(path))).getFirst();
    return type instanceof FieldType.Keyword
        ? sort
        : new SortField(
            new SortKey.NumberAsText(path),
            value -> {
              String text = value.text();
              return text == null
                  ? NullNode.getInstance()
                  : sort.writer().apply(SortValue.of(SortKey.NumberAsText.number(text)));
            },
            sort.reader());
  }

  /** The aggregation that finds a plan's first hit in each group. */
  static AggPlan firstOfEach(Plan plan, SortField group) {
    List<SortKey> sort =
        new ArrayList<>(plan.sort().isEmpty() ? List.of(new SortKey.Score(true)) : plan.sort());
    sort.add(group.key());
    List<SortValue> after = new ArrayList<>(plan.after());
    if (!after.isEmpty()) {
      // A cursor on anything else could bring a group back with its second hit.
      if (after.size() > 1 || !fieldOf(group.key()).equals(fieldOf(sort.getFirst()))) {
        throw ApiException.badRequest(
            "[collapse] works with [search_after] only when the search sorts by that field alone");
      }
      // Under the second key, the cursor stands after everything that ties under the first.
      after.add(SortValue.of(Long.MAX_VALUE));
    }
    return new AggPlan.TopHits(
        new Plan(
            plan.query(), plan.postFilter(), sort, after, plan.topN(), plan.scored(), List.of()),
        true);
  }

  private static String fieldOf(SortKey key) {
    return switch (key) {
      case SortKey.Keyword k -> k.field();
      case SortKey.Numeric k -> k.field();
      case SortKey.NumberAsText k -> k.field();
      default -> "";
    };
  }

  /** The first hit of each group, those of earlier pages included. */
  public AggPartial.TopHits found(Partial merged) {
    return Rendering.hidden(merged.aggs(), hidden) instanceof AggPartial.TopHits hits
        ? hits
        : AggPartial.TopHits.NONE;
  }

  /** The aggregation in a search's plan that {@link #found} answers. */
  public AggPlan.TopHits finder(Plan search) {
    return (AggPlan.TopHits) search.aggs().reversed().get(hidden);
  }

  /** An aggregation with a bucket for the group of each of these hits, which has its inner hits. */
  public AggPlan expansion(Plan search, List<Hit> firsts) {
    return new AggPlan.Filters(
        buckets(search, firsts),
        innerHits.values().stream()
            .<AggPlan>map(inner -> new AggPlan.TopHits(inner.plan(), false))
            .toList());
  }

  private List<Node> buckets(Plan search, List<Hit> firsts) {
    Node narrowing = Objects.requireNonNullElse(search.postFilter(), Node.ALL);
    return firsts.stream()
        .map(hit -> List.of(narrowing, members(hit.sort().getLast())))
        .map(both -> Nodes.bool(List.of(), List.of(), both, List.of(), 0))
        .toList();
  }

  /** A listing with several values is in the group of its smallest. */
  private Node members(SortValue value) {
    String text = value.text();
    if (text == null) {
      return Nodes.not(new Node.Exists(field));
    } else if (group.key() instanceof SortKey.Keyword) {
      return new Node.Smallest(field, text);
    }
    long number = SortKey.NumberAsText.number(text);
    Node smaller =
        number == Long.MIN_VALUE
            ? Node.NONE
            : new Node.NumberRange(field, Long.MIN_VALUE, number - 1);
    Node equal = new Node.NumberRange(field, number, number);
    return Nodes.bool(List.of(), List.of(), List.of(equal), List.of(smaller), 0);
  }

  /** Adds a hit's group to its {@code fields}, unless that is of the listings without a value. */
  public void addGroup(Hit hit, ObjectNode fields) {
    JsonNode value = group.writer().apply(hit.sort().getLast());
    if (!value.isNull() && !fields.has(field)) {
      fields.putArray(field).add(value);
    }
  }
}
