package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientJson;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads a file. */
@Command(
    name = "load",
    description = {
      "Load JSON, JSON Lines, CSV, an XML or RSS feed, .xlsx or an export, gzipped or not.",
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

  @Option(
      names = "--content-ids",
      description = "Make ids from the rows' content, not a field, and keep all other listings.")
  private boolean contentIds;

  @Option(
      names = "--same-feed",
      description =
          "The file is a later copy of one that was loaded, so an edited row replaces the listing "
              + "with its id. Rows with the same id are all kept.")
  private boolean sameFeed;

  @Option(
      names = "--append",
      description = "Add new rows without ids, though they may be edits of listings in the index.")
  private boolean append;

  @Option(
      names = "--external-versions",
      description =
          "Take each hit's _version as an external one, so that it undoes no later write.")
  private boolean externalVersions;

  @Mixin private ClientOptions cluster = new ClientOptions();

  @Option(names = "--type", paramLabel = "FIELD=TYPE", description = "Override an inferred type.")
  private Map<String, String> types = new LinkedHashMap<>();

  @Option(
      names = "--definition",
      paramLabel = "FILE",
      description = "The settings and mappings of the index, as the body of PUT /INDEX.")
  private @Nullable Path definitionFile;

  @Option(
      names = "--keep-definition",
      description = "Load an export into an index whose settings or mappings differ from its own.")
  private boolean keepDefinition;

  @Option(names = "--dry-run", description = "Show the mapping and unreadable rows; send nothing.")
  private boolean dryRun;

  @Option(
      names = "--format",
      paramLabel = "jsonl|json|csv|xml|xlsx",
      description = "Default: detected.")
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
      description =
          "A JSON field that holds listings, such as data.jobs or data.*, or . for none. "
              + "In XML, a listing's element. It may be repeated. Default: detected.")
  private List<String> rows = new ArrayList<>();

  @Option(names = "--sheet", paramLabel = "NAME", description = "Default: a workbook's only one.")
  private @Nullable String sheet;

  @Option(
      names = "--hidden-rows",
      negatable = true,
      description = "Whether to load the rows that a sheet hides or filters out.")
  private @Nullable Boolean hiddenRows;

  @Option(names = "--no-notices", description = "Every object or row is a listing, however odd.")
  private boolean noNotices;

  @Option(
      names = "--quotes",
      negatable = true,
      description = "Whether quotes enclose a table's cells, or are plain text.")
  private @Nullable Boolean quotes;

  @Option(
      names = "--escapes",
      negatable = true,
      description = "Whether a table's backslashes are escapes, as in a database's dump.")
  private @Nullable Boolean escapes;

  @Option(names = "--encoding", description = "Default: UTF-8, or the one that XML declares.")
  private @Nullable Charset encoding;

  @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "How to read 01/02/2024.")
  private @Nullable DateOrder dateOrder;

  @Option(names = "--decimal-mark", paramLabel = "point|comma", description = "How to read 1,234.")
  private @Nullable DecimalMark decimalMark;

  @Option(names = "--parallel", paramLabel = "N", description = "Requests in flight. Default: 6.")
  private int parallel = 6;

  /** Set if the index has ids from a field that is no longer picked. */
  private @Nullable String earlierIdField;

  @Override
  public Integer call() throws IOException {
    if (parallel < 1 || parallel > 256) {
      throw new CommandException("--parallel must be from 1 to 256.");
    }
    long waysToIds =
        Stream.of(contentIds, sameFeed, idField != null).filter(given -> given).count();
    if (waysToIds > 1 || (headings && !columns.isEmpty())) {
      throw new CommandException(
          "Give only one of --id-field, --same-feed and --content-ids, and of --columns and --headings.");
    }
    if (rows.size() > 1 && rows.contains(Envelope.NONE)) {
      throw new CommandException("--rows . cannot be given with another --rows.");
    }
    var tally = new RowTally(System.err);
    if (dryRun) {
      preview(tally);
    } else {
      try (ClusterClient client = cluster.connect()) {
        load(client, tally);
      }
    }
    if (tally.refused() > 0) {
      throw new CommandException(
          "Rows that were not loaded: %,d; each is named above.".formatted(tally.refused()));
    }
    return 0;
  }

  private ListingFile file(JsonNode definition) {
    Map<String, JsonNode> mapped = Mappings.fieldsOf(definition.path("mappings"));
    return new ListingFile(
        path,
        encoding,
        new Shape(
            format,
            separator,
            skipLines,
            columns,
            headings,
            quotes,
            escapes,
            rows,
            sheet,
            noNotices,
            hiddenRows,
            mapped));
  }

  private void preview(RowTally tally) throws IOException {
    ListingFile file = file(givenDefinition());
    FileSurvey survey = survey(file);
    FieldPlan plan = plan(survey, definition(survey).path("mappings"));
    Loaders loaders = loaders(survey, plan, plan.idTypes(Map.of()));
    show(survey, plan);
    pass("Checking", file, survey, loaders.to(_ -> {}, tally));
  }

  private void load(ClusterClient client, RowTally tally) throws IOException {
    long startNanos = System.nanoTime();
    var target = new TargetIndex(client, index);
    Definitions.Found there = target.find();
    Definitions.Found filled = there;
    JsonNode found = there == null ? null : there.definition();
    ListingFile file = file(found == null ? givenDefinition() : found);
    FileSurvey survey = survey(file);
    ObjectNode wanted = definition(survey);
    boolean restored = definitionFile == null && survey.exported() != null;
    JsonNode defined = found == null ? wanted : found;
    if (found != null) {
      requireSame(target, survey, wanted, found);
      earlierIdField = earlierIdField(target, survey);
    } else if (survey.exported() == null) {
      defined = target.resolve(wanted).orElse(null);
      if (defined
          == null) { // With an earlier router, only the index shows what its templates give.
        filled = target.create(wanted, false);
        found = filled.definition();
        defined = found;
      }
      file = file(defined);
      survey = survey.hasNamesFor(file.shape().mapped()) ? survey : survey(file);
    }
    FieldPlan plan = plan(survey, defined.path("mappings"));
    Map<String, String> idTypes = plan.idTypes(IdTypes.of(defined));
    Loaders loaders = loaders(survey, plan, idTypes);
    show(survey, plan);
    var allowed = new Comparison.Allowed(sameFeed, append || contentIds);
    var comparison = new Comparison(target, allowed, guessedField(survey));
    if (found != null && needsComparison(survey)) {
      var reads = new Lanes(comparison::compare, 1);
      var unheard = new RowTally(new PrintStream(OutputStream.nullOutputStream(), false, UTF_8));
      pass("Matching", file, survey, loaders.to(reads::add, unheard));
      reads.finish();
      comparison.finish();
    }
    ObjectNode additions = plan.addedMappings();
    if (filled == null) {
      JsonRows.EXACT
          .withValueToUpdate(wanted)
          .readValue(ClientJson.object().<JsonNode>set("mappings", additions));
      filled = target.create(wanted, restored);
    } else if (!plan.additions().isEmpty()) {
      client.send(Request.put(target.path() + "/_mapping", additions)).orThrow();
    }
    var lanes = new Lanes(new BulkSender(target, purpose(survey), tally)::send, parallel);
    ExportFormat.Index exported = survey.exported();
    Map<String, String> usedTypes;
    if (exported == null) {
      Loader loader =
          loaders.to(item -> comparison.place(item, tally).ifPresent(lanes::add), tally);
      pass("Loading ", file, survey, loader);
      usedTypes = loader.hashedFields() ? idTypes : Map.of();
    } else {
      usedTypes = IdTypes.of(exported.definition());
      try (var mixer = new Mixer(path, survey.rows())) {
        pass("Mixing  ", file, survey, loaders.to(mixer::add, tally));
        mixer.drainTo(lanes::add);
      }
    }
    lanes.finish();
    target.refresh();
    target.requireStill(filled);
    IdTypes.record(target, usedTypes);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "Loaded %,d rows into %s in %.1f s: %s.%n",
        tally.loaded(), index, seconds, tally.describe());
    if (exported != null && !wanted.has("aliases") && (there == null || !keepDefinition)) {
      if (tally.refused() == 0) {
        restoreAliases(client, there == null ? index : there.name(), exported);
      } else if (exported.definition().has("aliases")) {
        System.out.println("No alias was added, since the index lacks some of the export.");
      }
    }
  }

  private static void restoreAliases(
      ClusterClient client, String index, ExportFormat.Index exported) {
    List<String> withheld = ExportedAliases.restore(client, index, exported);
    if (!withheld.isEmpty()) {
      throw new CommandException(
          "The listings are loaded, but the alias %s stands for other indexes than at the export, which may lack them; mend it with POST /_aliases."
              .formatted(withheld.stream().map(Quote::of).collect(Collectors.joining(" and "))));
    }
  }

  private static FileSurvey survey(ListingFile file) throws IOException {
    var survey = new FileSurvey();
    file.readAhead("Reading ", survey);
    survey.requireLoadable();
    survey.notes().forEach(System.out::println);
    return survey;
  }

  private static void pass(String task, ListingFile file, FileSurvey survey, Loader loader)
      throws IOException {
    file.readAhead(task, loader);
    if (loader.rows() != survey.rows()) {
      throw new CommandException(file.path() + " changed while it was being read; load it again.");
    }
  }

  /** A load into another mapping would succeed, and searches would then miss listings. */
  private void requireSame(TargetIndex target, FileSurvey survey, JsonNode wanted, JsonNode found) {
    if (keepDefinition || (definitionFile == null && survey.exported() == null)) {
      return;
    }
    Optional<String> difference = Definitions.difference(wanted, found);
    if (difference.isPresent() && definitionFile != null) {
      difference = differenceOnceResolved(target, wanted, found, difference.get());
    }
    if (difference.isPresent()) {
      throw new CommandException(
          "Nothing was loaded, since the index is not defined as %s is: %s; delete the index first, or pass --keep-definition."
              .formatted(definitionFile == null ? "the export" : definitionFile, difference.get()));
    }
  }

  /** The index has the words of a list where the file has its name, and its templates' parts. */
  private static Optional<String> differenceOnceResolved(
      TargetIndex target, JsonNode wanted, JsonNode found, String asWritten) {
    try {
      return Definitions.difference(target.resolve(wanted).orElse(wanted), found);
    } catch (CommandException refused) {
      return Optional.of(
          "%s, unless its word lists or templates explain that, which the cluster would not say (%s)"
              .formatted(asWritten, refused.getMessage()));
    }
  }

  private BulkSender.Purpose purpose(FileSurvey survey) {
    if (survey.exported() == null) {
      return BulkSender.Purpose.FEED;
    }
    return keepDefinition || definitionFile != null
        ? BulkSender.Purpose.CONVERT
        : BulkSender.Purpose.RESTORE;
  }

  private boolean needsComparison(FileSurvey survey) {
    boolean foreignHits = survey.namesOrigins() && !sameFeed;
    return idField == null
        && survey.exported() == null
        && (contentIds || survey.lacksIds() || foreignHits);
  }

  /** Each pass needs a loader of its own. */
  private interface Loaders {
    Loader to(Consumer<BulkItem> sink, RowTally tally);
  }

  private Loaders loaders(FileSurvey survey, FieldPlan plan, Map<String, String> idTypes) {
    Converter converter = plan.converter();
    Converter idConverter = plan.idConverter(idTypes);
    Loader.Versions ofHits = externalVersions ? Loader.Versions.EXTERNAL : Loader.Versions.MARKED;
    Loader.Versions versions = survey.exported() == null ? ofHits : Loader.Versions.EXPORTED;
    boolean checksOrigins = (idField == null || idField.equals(Ids.OWN)) && survey.mixesOrigins();
    return (sink, tally) ->
        new Loader(
            converter,
            idConverter,
            ids(survey),
            checksOrigins ? new Origins() : null,
            versions,
            sink,
            tally);
  }

  private Ids ids(FileSurvey survey) {
    if (contentIds && survey.exported() != null) {
      throw new CommandException("An export keeps its ids, so --content-ids cannot apply to it.");
    }
    if (earlierIdField != null) {
      return Ids.guessed(List.of(earlierIdField));
    }
    if (idField == null) {
      return contentIds ? Ids.ofContent() : survey.guessIds(sameFeed);
    }
    return idField.equals(Ids.OWN) && survey.bringsIds()
        ? Ids.own()
        : Ids.from(survey.requireField("--id-field", idField));
  }

  /** A feed keeps the ids that it has in the index, but no listing is replaced on their word. */
  private @Nullable String earlierIdField(TargetIndex target, FileSurvey survey) {
    String field = idField == null && !contentIds ? survey.passedOverId() : null;
    if (field == null || !target.hasIdsFrom(field, survey.ownIdField())) {
      return null;
    }
    if (sameFeed) {
      throw new CommandException(
          "The index has ids from %s, which is in another namespace and may not be a listing's own; pass --id-field %s if it is, or load the feed into a new index."
              .formatted(Quote.of(field), field));
    }
    return field;
  }

  private @Nullable String guessedField(FileSurvey survey) {
    String field = ids(survey).guessedField();
    return survey.lacksIds() ? field : null;
  }

  private void show(FileSurvey survey, FieldPlan plan) {
    String field = guessedField(survey);
    if (field != null) {
      System.out.printf(
          "Ids come from %s (change it with --id-field or --content-ids).%n", Quote.of(field));
    }
    plan.show(System.out);
  }

  private FieldPlan plan(FileSurvey survey, JsonNode mappings) {
    return new FieldPlan(survey, mappings, new FieldPlan.Choices(types, dateOrder, decimalMark));
  }

  /** A copy of the one that was given, or else of the export's without its aliases. */
  private ObjectNode definition(FileSurvey survey) throws IOException {
    ExportFormat.Index exported = definitionFile == null ? survey.exported() : null;
    return exported != null && exported.definition() instanceof ObjectNode definition
        ? definition.deepCopy().without("aliases")
        : givenDefinition();
  }

  private ObjectNode givenDefinition() throws IOException {
    if (definitionFile == null) {
      return ClientJson.object();
    }
    try {
      return JsonRows.object(Files.readAllBytes(definitionFile));
    } catch (JacksonException e) {
      throw new CommandException(definitionFile + " is not one JSON object.", e);
    }
  }
}
