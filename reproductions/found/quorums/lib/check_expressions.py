"""Usage: check_expressions.py RELEASE. Evaluates each line of expressions.txt in a function, on RELEASE and on RELEASE_0_4_0."""

import os
import re
import sys
from pathlib import Path

sys.dont_write_bytecode = True
DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY.parents[1] / "limits/lib"))
from probe import build_probe_jar, create_cluster, log_event, run_scenario

EXPRESSIONS = (DIRECTORY / "expressions.txt").read_text().splitlines()
QUALIFIED_NAMES = {
    "java.util.stream.": "IntStream LongStream Stream Collectors Gatherers",
    "java.util.random.": "RandomGenerator RandomGeneratorFactory",
    "java.time.": "LocalDate DayOfWeek Period ZonedDateTime ZoneId",
}
HELPERS = """
    static List<Integer> createList(int size) { return new ArrayList<>(IntStream.range(0, size).boxed().toList()); }
    static <C extends Collection<Integer>> String apply(C elements, java.util.function.Predicate<C> operation) {
        return operation.test(elements) + " " + elements.size() + " " + new ArrayList<>(elements).hashCode();
    }
"""


def qualify_names(source):
    for package, names in QUALIFIED_NAMES.items():
        source = re.sub(rf"(?<![\w.])({names.replace(' ', '|')})\b", package + r"\1", source)
    return source


def evaluate_expressions(release_directory, work_directory, jar_file):
    with create_cluster(release_directory, work_directory, jar_file) as cluster:
        responses = [cluster.call_until_result("storeValue", {"itemId": index, "text": ""}) for index in range(len(EXPRESSIONS))]
    return [response.get("value", response) for response in responses]


def check_expressions(release_directory, work_directory, _):
    old_directory = Path(os.environ["RELEASE_0_4_0"])
    methods = "".join(
        f"static Object evaluate{i}(long itemId, String text) throws Exception {{ return {e}; }}\n" for i, e in enumerate(EXPRESSIONS)
    )
    cases = "".join(f"case {index} -> evaluate{index}(itemId, text);\n" for index in range(len(EXPRESSIONS)))
    body = f"try {{ return switch ((int) itemId) {{ {cases} default -> null; }}; }} catch (Exception e) {{ return e.getClass(); }}"
    jar_file = build_probe_jar(old_directory, work_directory, qualify_names(HELPERS + methods), body)
    expected_values = evaluate_expressions(old_directory, work_directory, jar_file)
    values = evaluate_expressions(release_directory, work_directory, jar_file)
    differences = [entry for entry in zip(EXPRESSIONS, expected_values, values) if entry[1] != entry[2]]
    for expression, expected, actual in differences:
        log_event(f"{expression}\n  {expected=}\n  {actual=}")
    return bool(differences), f"{len(differences)} of {len(EXPRESSIONS)} expressions differ"


run_scenario(check_expressions)
