package io.evenkeel.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.client.ClientOptions;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.CommandException;
import io.evenkeel.client.Json;
import io.evenkeel.client.Request;
import io.evenkeel.client.Response;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads a file. */
@Command(
    name = "load",
    description = {
      "Load JSON Lines, a JSON array, CSV or an export, gzipped or not.",
      "Creates the index if needed, with a mapping inferred from the whole file. "
          + "A row that cannot be loaded is reported by line, and makes the exit code 1."
    })
public final class LoadCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The listings.")
  private Path path = Path.of("");

  @Option(names = "--index", required = true, description = "The index to load into.")
  private String index = "";

  @Option(
      names = "--id-field",
      paramLabel = "FIELD",
      description =
          "The field with each listing's id. Of rows with the same id, the last wins. "
              + "Default: one with a name such as id or job_id.")
  private @Nullable String idField;

  @Option(names = "--content-ids", description = "Make ids from the rows' content, not a field.")
  private boolean contentIds;

  @Mixin private ClientOptions cluster = new ClientOptions();

  @Option(names = "--type", paramLabel = "FIELD=TYPE", description = "Override an inferred type.")
  private Map<String, String> types = new LinkedHashMap<>();

  @Option(
      names = "--definition",
      paramLabel = "FILE",
      description = "Settings and mappings for a new index, as the body of PUT /INDEX.")
  private @Nullable Path definitionFile;

  @Option(
      names = "--keep-definition",
      description = "Load an export into an index whose settings or mappings differ from its own.")
  private boolean keepDefinition;

  @Option(names = "--dry-run", description = "Show the mapping and unreadable rows; send nothing.")
  private boolean dryRun;

  @Option(names = "--format", paramLabel = "jsonl|json|csv", description = "Default: detected.")
  private ListingFile.@Nullable Format format;

  @Option(names = "--separator", paramLabel = "CHAR", description = "Default: one of , ; | or tab.")
  private @Nullable Character separator;

  @Option(names = "--skip-lines", paramLabel = "N", description = "Lines above the headings.")
  private int skipLines;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "NAME",
      description = "The names for a table that has no headings.")
  private List<String> columns = new ArrayList<>();

  @Option(names = "--headings", description = "The first row is the headings, however it looks.")
  private boolean headings;

  @Option(
      names = "--rows",
      paramLabel = "FIELD",
      description = "The JSON field that holds the listings, or . for none. Default: detected.")
  private @Nullable String rows;

  @Option(names = "--encoding", description = "Default: UTF-8.")
  private Charset encoding = UTF_8;

  @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read 01/02/2024.")
  private @Nullable DateOrder dateOrder;

  @Option(names = "--decimal-mark", paramLabel = "point|comma", description = "How to read 1,234.")
  private @Nullable DecimalMark decimalMark;

  @Option(names = "--parallel", paramLabel = "N", description = "Requests in flight. Default: 6.")
  private int parallel = 6;

  @Override
  public Integer call() throws IOException {
    if (parallel < 1 || parallel > 256) {
      throw new CommandException("--parallel must be from 1 to 256.");
    }
    if ((contentIds && idField != null) || (headings && !columns.isEmpty())) {
      throw new CommandException(
          "Give only one of --id-field and --content-ids, and of --columns and --headings.");
    }
    var shape = new Shape(format, separator, skipLines, columns, headings, rows);
    var file = new ListingFile(path, encoding, shape);
    var tally = new Tally(System.err);
    if (dryRun) {
      preview(file, tally);
    } else {
      try (ClusterClient client = cluster.connect()) {
        load(file, client, tally);
      }
    }
    if (tally.refused() > 0) {
      throw new CommandException(
          "Rows that were not loaded: %,d; each is named above.".formatted(tally.refused()));
    }
    return 0;
  }

  private void preview(ListingFile file, Tally tally) throws IOException {
    Survey survey = survey(file);
    FieldPlan plan = plan(survey, definition(survey).path("mappings"));
    var loader = new Loader(plan.converter(), ids(survey, plan), _ -> {}, tally);
    plan.show(System.out);
    file.readAhead("Checking", loader);
  }

  private void load(ListingFile file, ClusterClient client, Tally tally) throws IOException {
    long startNanos = System.nanoTime();
    String base = "/" + Request.escape(index);
    Response existing = client.send(Request.get(base));
    boolean isNew = existing.status() == 404;
    if (!isNew && definitionFile != null) {
      throw new CommandException("The index exists, so --definition cannot apply to it.");
    }
    JsonNode found = isNew ? null : Definitions.of(existing);
    Survey survey = survey(file);
    if (found != null && !keepDefinition) {
      requireSame(survey.exportedDefinition(), found);
    }
    JsonNode definition = found == null ? definition(survey) : found;
    FieldPlan plan = plan(survey, definition.path("mappings"));
    var lanes = new Lanes(new BulkSender(client, index, tally), parallel);
    var loader = new Loader(plan.converter(), ids(survey, plan), lanes::add, tally);
    String guessed = loader.ids().guessedField();
    if (!isNew && guessed != null && !survey.bringsIds()) {
      var sample = new ArrayList<BulkSender.Item>();
      Ids ids = Ids.guessed(List.of(guessed));
      survey.firstListings().forEach(new Loader(loader.converter(), ids, sample::add, tally));
      Namesakes.refuse(client, base, guessed, sample);
    }
    plan.show(System.out);
    ObjectNode additions = Mappings.of(plan.additions());
    if (isNew) {
      JsonNode whole =
          Json.MAPPER
              .readerForUpdating(definition)
              .readValue(Json.object().<JsonNode>set("mappings", additions));
      if (whole.get("aliases") instanceof ObjectNode aliases) {
        aliases.remove(index); // An export may be restored under what was its alias.
        if (definitionFile == null) {
          Definitions.dropAliasesInUse(client, aliases);
        }
      }
      client.send(Request.put(base, whole)).orThrow();
    } else if (!plan.additions().isEmpty()) {
      client.send(Request.put(base + "/_mapping", additions)).orThrow();
    }
    file.readAhead("Loading ", loader);
    lanes.finish();
    new Retry().send(client, Request.post(base + "/_refresh")).orThrow();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "Loaded %,d rows into %s in %.1f s: %s.%n",
        tally.loaded(), index, seconds, tally.describe());
  }

  private static Survey survey(ListingFile file) throws IOException {
    var survey = new Survey();
    file.readAhead("Reading ", survey);
    survey.requireLoadable();
    survey.notes().forEach(System.out::println);
    return survey;
  }

  /** A restore into another mapping would succeed, and searches would then miss listings. */
  private static void requireSame(@Nullable JsonNode exported, JsonNode found) {
    Optional.ofNullable(exported)
        .flatMap(wanted -> Definitions.difference(wanted, found))
        .ifPresent(
            difference -> {
              throw new CommandException(
                  "Nothing was loaded, since the index is not defined as the export is: %s; delete the index first, or pass --keep-definition."
                      .formatted(difference));
            });
  }

  private Ids ids(Survey survey, FieldPlan plan) {
    if (idField != null) {
      return Ids.from(plan.requireInFile("--id-field", idField));
    }
    Ids ids = Ids.guessed(contentIds ? List.of() : survey.fields().keySet());
    String field = ids.guessedField();
    if (field != null && !survey.bringsIds()) {
      System.out.printf(
          "Ids come from %s (change it with --id-field or --content-ids).%n", Quote.of(field));
    }
    return ids;
  }

  private FieldPlan plan(Survey survey, JsonNode mappings) {
    return new FieldPlan(survey, mappings, new FieldPlan.Choices(types, dateOrder, decimalMark));
  }

  private JsonNode definition(Survey survey) throws IOException {
    if (definitionFile == null) {
      return Objects.requireNonNullElse(survey.exportedDefinition(), Json.object());
    }
    try {
      return Json.MAPPER.readValue(Files.readAllBytes(definitionFile), ObjectNode.class);
    } catch (JacksonException e) {
      throw new CommandException(definitionFile + " is not a JSON object.", e);
    }
  }
}
