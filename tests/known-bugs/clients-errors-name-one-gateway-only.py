"""When no gateway can be reached, Python, Go and Java name only the one that they tried last (promise 270).

docs/brokers/connecting.md: the message "names each gateway's URL and the cause. So do the errors of all four
clients." One gateway is down, and the other's URL has the wrong scheme. A correct client names both. With CONTROL=1
it has one URL.
"""

from clients_scenes import CONTROL, free_port

from clients import Driver, languages, main


def scene(venue):
    urls = [venue.gateways[0].replace("http:", "https:"), f"http://127.0.0.1:{free_port()}"][: 1 if CONTROL else 2]
    file, wrong = venue.cluster_file("wrong.json", urls), []
    for language, command in languages(venue).items():
        message = Driver(venue, command, file, timeout=4).ask("why submit - 1 2 5")
        print(language, message[:300])
        if not all(url in message for url in urls):
            wrong.append(language)
    return wrong and f"the errors of {', '.join(wrong)} leave out one of the two gateways"


main(scene)
