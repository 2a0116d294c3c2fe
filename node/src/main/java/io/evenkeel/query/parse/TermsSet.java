package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Script;
import io.evenkeel.query.script.ScriptText;
import io.evenkeel.query.script.SearchScript.Use;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.List;

/** The {@code terms_set} query: at least as many of some terms as each listing asks for. */
final class TermsSet {
  private static final String FIELD = "minimum_should_match_field";
  private static final String SCRIPT = "minimum_should_match_script";
  private static final String BY_FIELD =
      "doc[params.f].empty ? Long.MAX_VALUE : doc[params.f].value";

  private TermsSet() {}

  static Node parse(ParseContext context, String path, Options options, float outer) {
    float boost = ParseContext.boost(options, outer);
    options.require("terms");
    List<String> terms = options.texts("terms");
    Script required = Scripts.read(context, required(context, options, terms.size()), Use.NUMBER);
    Mapped.Leaf field = context.searchable(path);
    if (field == null || terms.isEmpty()) {
      return Node.NONE;
    }
    var values = new ValueQueries(context);
    var scored = new ArrayList<Node>();
    var counted = new ArrayList<Node>();
    for (String term : terms) {
      context.countClause();
      scored.add(values.equalTo(field, term, boost));
      counted.add(Nodes.constant(scored.getLast(), 1));
    }
    return Nodes.filtered(Nodes.anyOf(scored), new Node.AtLeast(Nodes.anyOf(counted), required));
  }

  private static ScriptText required(ParseContext context, Options options, int terms) {
    if (options.has(FIELD) == options.has(SCRIPT)) {
      throw options.error("needs either [" + FIELD + "] or [" + SCRIPT + "]");
    } else if (options.has(SCRIPT)) {
      ScriptText given = ScriptText.of(options.require(SCRIPT));
      return new ScriptText(given.source(), given.params().deepCopy().put("num_terms", terms));
    }
    String field = options.text(FIELD);
    if (!(context.sortable(field) instanceof FieldType.Numeric)) {
      throw options.error("needs a number field, but [" + field + "] is none");
    }
    ObjectNode params = StrictJson.newObject().put("f", field);
    return new ScriptText(BY_FIELD, params);
  }
}
