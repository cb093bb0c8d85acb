// A turbine's OPC UA server, on loopback: node turbine.js PORT FOLDER
// It takes only signed and encrypted sessions of the user "reader", from clients whose certificates are in FOLDER/trusted/certs.
// It prints "ready FINGERPRINT", and then "request NAME" for the first request of each service.
const crypto = require("node:crypto");
const { setTimeout: sleep } = require("node:timers/promises");
const ua = require("node-opcua");

function addSensors(space) {
  const namespace = space.registerNamespace("urn:example:turbine");
  const turbine = namespace.addObject({ organizedBy: space.rootFolder.objects, browseName: "Nacelle" });
  const named = (name, dataType) => ({ componentOf: turbine, browseName: name, nodeId: `s=${name}`, dataType, minimumSamplingInterval: 20 });
  const add = (name, dataType, value, status) => {
    const variable = namespace.addVariable(named(name, dataType));
    variable.setValueFromSource({ dataType, value }, status);
    return variable;
  };
  add("Door", "Boolean", true);
  add("Serial", "String", "A-17");
  add("Broken", "Double", 3, ua.StatusCodes.BadSensorFailure);
  add("Doubtful", "Int16", -4, ua.StatusCodes.UncertainLastUsableValue);
  const oil = namespace.addAnalogDataItem({
    ...named("Oil_Temp", "Float"), minimumSamplingInterval: 500,
    engineeringUnits: ua.standardUnits.degree_celsius, engineeringUnitsRange: { low: -50, high: 200 },
  });
  oil.setValueFromSource({ dataType: "Float", value: 61.5 });

  // Counter has the time of each change. Sampled has the same value, with the time at which it is sampled for each client.
  let count = 0;
  const counter = add("Counter", "UInt32", count);
  const sampled = () => new ua.DataValue({ value: { dataType: "UInt32", value: count }, sourceTimestamp: new Date() });
  namespace.addVariable({ ...named("Sampled", "UInt32"), value: { timestamped_get: sampled } });
  (async () => {
    for (;;) {
      // Several short sleeps let each value be sampled, however this process is held up.
      for (let i = 0; i < 4; i++) await sleep(25);
      counter.setValueFromSource({ dataType: "UInt32", value: ++count });
    }
  })();
}

async function serve(port, folder) {
  ua.MonitoredItem.minimumSamplingInterval = 20;
  const server = new ua.OPCUAServer({
    port, host: "127.0.0.1", hostname: "127.0.0.1",
    securityModes: [ua.MessageSecurityMode.SignAndEncrypt],
    securityPolicies: [ua.SecurityPolicy.Basic256Sha256, ua.SecurityPolicy.Aes256_Sha256_RsaPss, ua.SecurityPolicy.Aes128_Sha256_RsaOaep],
    allowAnonymous: false, userManager: { isValidUser: (user, password) => user === "reader" && password === "tall tower" },
    serverCertificateManager: new ua.OPCUACertificateManager({ rootFolder: folder }),
    userCertificateManager: new ua.OPCUACertificateManager({ rootFolder: `${folder}/users` }),
    maxConnectionsPerEndpoint: 50, serverCapabilities: { maxSessions: 50, minSupportedSampleRate: 20, operationLimits: { maxMonitoredItemsPerCall: 3 } },
  });
  await server.initialize();
  addSensors(server.engine.addressSpace);
  const seen = new Set();
  server.on("request", ({ schema: { name } }) => {
    if (!seen.has(name)) console.log("request", name);
    seen.add(name);
  });
  await server.start();
  console.log("ready", new crypto.X509Certificate(server.getCertificate()).fingerprint256);
}

process.stdin.on("end", () => process.exit()).resume();
serve(Number(process.argv[2]), process.argv[3]);
