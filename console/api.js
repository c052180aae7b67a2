// The calls to the gateway that served this page, and the key that they carry.

const KEY_ITEM = "keelhaul-key";
// A gateway answers within 5 s.
const ANSWER_MS_MAX = 7000;

export const session = {
  // Whether the last answer came through the demo, which can kill and restart nodes.
  isDemo: false,
  // Whose key it is, and the last status, once there is one.
  broker: undefined,
  status: undefined,
  // The business date, once the latest entries are known.
  date: undefined,
  isDayClosed: false,
  get key() {
    return sessionStorage.getItem(KEY_ITEM);
  },
  set key(key) {
    if (key) sessionStorage.setItem(KEY_ITEM, key);
    else sessionStorage.removeItem(KEY_ITEM);
  },
};

// Resolves to the answer, or rejects with the API's own `{code, message}`. With a body, it is a POST.
export async function call(path, body) {
  let response, answer;
  try {
    response = await fetch(path, {
      method: body ? "POST" : "GET",
      // Whatever cannot be in a header cannot be in a key. The status is wanted in an outage too.
      headers: { authorization: `Bearer ${encodeURI(session.key)}`, "keelhaul-allow-stale": path === "v1/status" },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(ANSWER_MS_MAX),
    });
    answer = await response.json();
  } catch {
    throw { code: "unavailable", message: "the gateway does not answer" };
  }
  if (path.startsWith("v1/")) session.isDemo = response.headers.has("keelhaul-demo");
  if (answer.error) throw answer.error;
  if (path === "v1/status") {
    // The last transaction that is known to be executed, whether or not the log ends there.
    answer.reached = answer.executed_at_least ?? answer.executed;
    // They are only lower bounds then, and are shown as unknown.
    if (answer.executed_at_least) for (const stage of ["sequenced", "executed"]) delete answer[stage];
    Object.assign(session, { broker: answer.broker, status: answer });
  }
  return answer;
}

// One page of a list. Parameters without a value are left out.
export const page = (path, parameters) =>
  call(`${path}?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== undefined))}`);
